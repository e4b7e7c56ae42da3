# After ordinary policy edits, a restart served no login for 10 to 42 s

**Found by** a model checking clients' records against the promises.

**How it showed.** After 400 edits of one policy among 100,000 identities, a restarted controller served its first login after 12.8 s, and after 42 s among 300,000. Without edits it took 2.1 s.

**Cause.** A snapshot was due only by the size of the log. Such an edit has 240 bytes, but visits every identity to find the permissions that it removes, and each restart replayed all of them.

**Fix.** A second spent applying entries counts as 16 MiB of log, whatever made them slow. The same 400 edits among 100,000 identities then left 2.2 s until the first login.

**Test.** `TestSmallEntriesThatAreSlowToApplyCauseASnapshot`.

**Cost.** A run of slow entries writes a snapshot after each 1 to 2 s of applying, or less often once the snapshot exceeds 32 MiB. A log from an earlier release is still replayed in full, once.

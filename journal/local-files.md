# Local files that survive a full disk, `sudo` and a crash

**Problem.** Directed tests found five ways to lose a device or a node through its own files. Random faults had missed them, because
they never filled a client's disk or changed the user.

- **Enrollment spent the token, then failed to save the key.** The check before the exchange created an empty file, which a full disk
  allows. Writing a full-size probe would still lose the key to a kill. A secret is now saved in `FILE.pending` first, and the
  controller already accepts a repeat with the same key. Saving the key itself would give two identities one key when the repeat uses
  another token, so the key is derived from the secret, the token and the name. The file is removed after success, or after a refusal
  of the first attempt, which proves that nothing was enrolled.
- **A renewal was saved once.** The SDK, the router and the controller each logged the failure and went on; the next restart after
  `retire-ca` was refused. `pki.Saver` retries every second. Processes share identity files, so a late write could undo another
  process's renewal. Queuing change functions would grow without bound on a read-only mount; it merges three ways instead (loaded,
  latest, on disk).
- **Replacing a file took its owner and its link.** There were two writers, and the library one does not build for Windows.
  `internal/atomicfile` is the only one now, outside the controller's data directory. Following links has its own risk: a service user's
  link could direct root's write to any file, so root follows only its own links and those of the target's owner. Giving every new file
  its directory's owner was rejected, because it would hand a root CA key to that user. Only `.state` and its lock take the identity
  file's owner.
- **An empty `.state` stopped `cluster status`, `block` and `backup`.** Naming the cure in the error still costs a step in an outage.
  The command now warns and goes on. The price is one read that may be older than an earlier one. A file of an unknown version is
  ignored and not overwritten.
- **systemd did not restart after a panic.** Go exits with 2, the documented code for invalid input, which the units exempted.
  Changing the code breaks scripts, and `GOTRACEBACK=crash` writes keys to core files. The exemption is gone, and a wrong config file now
  logs one line a second.

**Version.** `version.Number` is in the source. The first attempt had GoReleaser read that file, but 2.11.2 has no `mustReadFile`. Its
config repeats the number, and a test compares them.

## An interrupted `cluster add`

It saves the keys before it commits them, so a second run found the directory and refused. Reusing the saved keys would need rules for a controller ID that has
since been taken, and for another address. Instead the write's request ID derives from the saved key. A second run resolves that ID, which aborts the write if it has not applied,
and then either finds the member or replaces keys that can no longer be used. A directory with any other file, such as a controller's data, is still refused.

# Files that cannot be renamed over

**Problem.** A container got its identity as one bind-mounted file. `rename` onto a mount point fails with `EBUSY`, so no renewal was saved, and a restart after `retire-ca`
was refused. `enroll` probed only the directory, spent its token, and then failed. A writable file in a read-only directory failed one step earlier. A read-only file gave no warning until the first renewal.

**Options.**

| Option | Why not |
|---|---|
| Truncate and write | A crash or a full disk loses the only copy of the key. |
| Keep the new content beside the file first | The directory is the container's, and ends with it. It may also be read-only. |
| Two slots in the file | Changes the format that curl and older releases read. |
| **A redo record at the end of the file, removed after the overwrite** | Chosen. At rest the file is as before. |

The fallback is in `atomicfile.Write`, so it covers every file that is replaced: identities, credentials, tokens, states and config files. Their readers use `atomicfile.Read`.

**A wrong first version.** The marker and the record were one write. A model of a disk that stores sectors in any order left the record's tail without the marker at its first step, and the reader
then took 8,258 bytes for the old content. The marker is now synced first. A power loss inside those 26 bytes can still leave a fragment after the old content, which PEM ignores and the other formats detect.

That model ignored `Sync`, so the test still passed with the marker's sync removed. It now loses unsynced writes.
A controller and a router with mounted credentials were also killed at each of their first four syncs after `rotate-ca`. Each started again from the file.

**Readers take no lock,** because a paused writer would stop them. They read until two results are equal. Writers use `flock` on the file itself.

**What is refused.** A backup is streamed and is read as a stream, so it could not recover from a record. `backup` refuses a mount point before it starts. A mount whose source was replaced by
rename outside the container points at a deleted inode. Writing there would report a renewal as saved, so it is an error.

**Cost.** Four syncs in place of two for a mounted file, and one more read of each file at its load. `FILE.pending`, `FILE.state` and `FILE.oidc` still live in the directory, so the docs advise mounting that.

**Tests.** `TestOverwriteSurvivesTwoCrashes`, `TestReadDuringOverwritesReturnsOneContent`, `TestIdentityFilesThatAreMountPoints`.

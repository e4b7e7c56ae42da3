# One run of `host` under `sudo` ended the protection of UDP ports

**Found by** a model reviewing [the file of UDP ports](udp-reply-reaches-other-identity.md). After root had once run `host` with a service user's identity file,
that user's `host` gave 10 and 17 of 600 ports to another identity after a kill.

**Cause.** `IDENTITY_FILE.ports` belonged to whoever created it, and only its owner can open it.

**Fix.** It gets the owner of the identity file, as the other files beside that do. A router's gets the owner of its credentials.

**Test.** `TestPortFileGetsOwnerOfIdentityFile`, which needs root.

**Cost.** None.

# A renewal wrote the private key into the new working directory

**Found by** a tester (a model), with real processes.

**How it showed.** A program opened `laptop.pem` and changed its directory. The next renewal created a second `laptop.pem` there, and the real file kept its old certificate.

**Cause.** The SDK kept the relative path, for the identity file, its index and its listeners' checkpoints.

**Fix.** `Open` and `Enroll` resolve it once. They do not use `filepath.Abs`, which removes `..` lexically and so names another file after a symbolic link. No command of this module changes its directory.

**Test.** `TestClientKeepsItsDirectoryAfterChdir`.

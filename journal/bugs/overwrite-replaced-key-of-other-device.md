# `enroll --overwrite` over another person's file replaced the key of one's own other device

**Found by** a model testing the operator's tools.

**Cause.** `--overwrite` took the device's name from the replaced file, and assumed that the file was this person's. Only the controller knows which name an ID token maps to.

**Fix.** The request names the identity of the replaced file, and no other identity's key may be replaced. The command then falls back to the host name, as it does with no file.

**Cost.** `EnrollRequest` gains `replaced_name`. A controller of v0.4.0 ignores it, and still has the bug.

**Test.** `TestStaffDevicesAndWithdrawnProviderKey` has a second person take over a workstation. It failed before.

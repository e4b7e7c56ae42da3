# `resolve` denied the write of the file's previous identity

**Found by** a model reviewing the API client, from another tester's reading of the code.

**How it showed.** A write of unknown outcome applied, and `enroll --overwrite` put another admin in the identity file. `resolve` then printed "Not applied, and never will be."

**Cause.** The state file still gave the request's age. With an age, a controller takes the request for the caller's own, and ignores the IDs of other identities.

**Fix.** The state file records each request's sender, and another identity sends no age. The command then exits 4.

**Test.** `TestResolveSendsNoAgeForTheRequestOfAnotherIdentity`.

**Cost.** The optional field `unknown_sender_ids`.

# Routers never returned to a controller's previous address

**Found by.** A model reviewing the membership fixes. No release had the bug.

**Symptom.** The only controller advertised a mistyped address, and the operator reverted it. None of six routers reconnected in 25 s.

**Cause.** Routers had begun to replace the addresses in their credentials with the committed ones, and dialed a former address only after a recovery.

**Fix.** A router also dials former addresses while it lacks a member. It still checks the keys of whoever answers.

**Test.** `TestRouterReturnsToARevertedControllerAddress`.

**Cost.** While a controller is down, each router tries at most 15 former addresses every 5 s.

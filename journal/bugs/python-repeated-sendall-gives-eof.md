# A repeated `sendall` cancelled the reset that a failed one requires

**Found by** a tester (a model), with real processes.

**Symptom.** `sendall` timed out midway, and the program sent the message again and closed. The server read a fragment, the message and EOF.

**Cause.** The library lets later bytes complete a partial write. That suits a caller that has the count, and `sendall` returns none.

**Fix.** After such a failure every write of that connection stays incomplete.

**Test.** `test_repeated_sendall_does_not_complete_a_partial_one` in `check_binding.py`.

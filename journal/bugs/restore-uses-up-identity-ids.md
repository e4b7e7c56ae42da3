# `restore --last-epoch 300` left no identity IDs

**Found by:** a model reviewing the release.

**Symptom:** The restore succeeded, and no identity could be created afterwards.

**Cause:** Each epoch skips 2^24 of the 2^32 identity IDs, and only the range of the log index bounded the flag.

**Fix:** The restore is refused if the flag leaves less than one epoch's share of IDs. The skip itself cannot change, because every controller must
compute the same IDs.

**Test:** `TestFailedRestoreCanBeRepeated`.

**Cost:** A value above about 250 is refused.

# A survivor that lacked CPU refused writes late

**Found by:** a model, in runs of `scenarios/gray-fire.yaml`.

**Symptom:** A write just after the loss of quorum waited for up to 7 s, where 1 s is promised.

**Cause:** No request times out for 200 ms after a pause of the process, and each further pause started that time again.

**Fix:** A pause starts it again only if a majority was answering at the previous one. A slow follower of a working cluster thus keeps it.

**What remains:** The answer can take three of the process's time slices, which exceeds 1 s if each pause exceeds 300 ms.

**Tests:** `TestSlowSurvivorAnswersSoonAfterQuorumIsLost`.

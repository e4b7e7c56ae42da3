# Restarts displaced stored events

**Found by:** A model testing the access log and the operator's diagnostics.

**How it showed:** With `access_log_size` at 16 MiB, 24 restarts deleted old write events from a nearly empty log. By reading, each restart could delete a segment while less than 512 MiB was free.

**Cause:** Every start sealed the open segment, which adds a Bloom filter of 32 KiB however few records it holds.

**Fix:** A start continues an intact open segment.

**Test:** `TestRestartsDeleteNoRecord`.

**Cost:** None.

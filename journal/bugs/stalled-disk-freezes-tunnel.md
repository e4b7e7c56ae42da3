# One slow write froze the tunnel

**Found by.** A model testing `tunnel`, its name server and forwarding hosts.

**Symptom.** A write to `IDENTITY_FILE.names` took 20 s. An established stream stalled for 18 s, and no name resolved.

**Cause.** The file was written under the mutex that the only reader of packets takes. The services were also saved before they took effect.

**Fix.** The file has its own mutex, so only the first query for a new name waits. The services are saved in the background.

**Test.** `TestStalledWriteBlocksNoLookup`.

**Cost.** None known.

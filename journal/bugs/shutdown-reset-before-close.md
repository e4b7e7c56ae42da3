# `Shutdown` ignored a reset that followed the last byte

**Found by** a model testing the SDK and the connectors. A client wrote 3 MB to a paused printer behind `host` and lost its router. `Shutdown` returned nil, and the printer got 1.56 MB and a reset.

**Cause.** A closed stream counted as delivered once its bytes were acknowledged. A relay discards those bytes if the end of the stream never arrives.

**Fix.** A reset of a stream that carried data is a loss unless the peer has acknowledged its close.

**Test.** `TestCheckShutdownReportsEachUnreportedLoss`. Its case "reset after delivery" required the bug, and now requires the error.

**Cost.** `Shutdown` also fails if the peer read everything and then aborted, which a sender cannot tell apart.

# A name's second address was never tried

**Found by.** A model rerunning earlier reproductions.

**Symptom.** A router's name had two A records, and the first address dropped packets. A device did not connect in 30 s.

**Cause.** `DialTimed` cancels with a timer, so that name resolution does not count. `net.Dialer` divides only a deadline among a name's addresses, so the first one took the whole timeout.

**Fix.** `DialStaggered` starts the next address after 250 ms, or 300 ms for a host's server and its health checks, and keeps the first connection. Devices, routers, controllers and the CLI share it.

**Rejected.** A deadline to divide: each address would get too little of it on a line with a round trip of 2 s.

**Test.** `TestSilentFirstAddressDoesNotHideSecond` times out with `net.Dialer.DialContext`.

**Cost.** On a line with a longer round trip than that delay, a name's other addresses get a SYN too.

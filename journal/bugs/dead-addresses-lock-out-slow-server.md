# Polling of dead addresses locked a live server out

**Found by.** A model testing `tunnel`, its name server and forwarding hosts.

**Symptom.** A forwarded subnet was 300 ms away, and one identity polled 40 unused addresses a second. Another identity's connects to a live server there failed 5 of 5 times.

**Cause.** The subnet's count of timeouts made the host pass every client on after 250 ms, which is before that server can answer. Each success cleared the count, and the polling had raised it again by the next attempt.

**Fix.** The host remembers how long each destination took to answer, and waits twice that long. Two timeouts of the destination itself end that.

**Rejected.** Exempting a destination that answered lately: each would cost its next client 5 s when the subnet is cut off.

**Test.** `TestDeadAddressesDoNotLockOutSlowServer`.

**Cost.** A cut-off host passes a distant destination's first two clients on after two round trips instead of 250 ms.

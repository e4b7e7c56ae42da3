# A running command renewed at most once

**Found by:** a model testing access control.

**Symptom:** After a second CA rotation a running `console` reached no controller. A following `audit` never renewed.

**Cause:** The API client kept the roots of its start, and no renewal was due once one had succeeded. Only `console` checked while it ran.

**Fix:** A renewal replaces the client's credentials and its connections. Requests in progress finish on the old ones. Every command that runs for 10
s checks for a due renewal at that interval.

**Test:** `TestClientRenewsAtEachRotation`.

**Cost:** A running command sends one request to each controller every 10 s.

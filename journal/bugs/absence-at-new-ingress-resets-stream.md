# A stream to a running host was reset as soon as its connection failed

**Found by** a model reviewing the failover fixes, in the simulation and then with real processes.

**How it showed.** A client moved out of a partition for another service, and its stream stayed on the former ingress. Later its connection to that router failed for 12 s. The stream was reset at once, because its host "has been offline for 15s".

**Cause.** The new ingress could not reach the host, and its first answer started the absence timeout, although the stream still carried data.

**Fix.** The timeout does not start while every waiting stream has a working circuit through another router.

**Failed attempt.** The first version applied only after a search. A client also leaves a router that has lost its links, with no search.

**Test.** `TestAbsenceAtNewIngressStartsNoTimeout`. It also crashes that host, and the reset comes as early as before.

**Cost.** The device repeats its resolve with the usual backoff during the first 14 s too.

# A repeated `--service` dropped the PROXY header and the health check

**Found by.** A model testing `tunnel`, its name server and forwarding hosts.

**Symptom.** With `--service app --target T --service app --target udp://T --proxy-protocol --health-url URL`, streams got no PROXY header, and status 503 withdrew nothing.

**Cause.** `host` kept the flags for each occurrence of `--service`, and checks the health of only the TCP one.

**Fix.** `--proxy-protocol` applies to every earlier occurrence of its service, and `--health-url` to all of them.

**Rejected.** Sharing both flags among all occurrences. `TestHostsAndRoutersServeUDPForwardingAndCallers` failed, because it took away the way to send the header over TCP alone.

**Test.** Four cases of `TestEveryHostFlagTakesEffect`.

**Cost.** To give only one of a service's two targets the header, that target must come first. Two different health URLs for one service are refused.

# A repeated `--service` dropped the PROXY header and the health check

**Found by.** A model testing `tunnel`, its name server and forwarding hosts.

**Symptom.** With `--service app --target T --service app --target udp://T --proxy-protocol --health-url URL`, streams got no PROXY header, and status 503 withdrew nothing.

**Cause.** `host` kept the flags for each occurrence of `--service`, and checks the health of only the TCP one.

**Fix.** Occurrences with one name share their options.

**Test.** Two cases of `TestEveryHostFlagTakesEffect`.

**Cost.** A command line that gave `--proxy-protocol` to only one of a service's two targets now sends the header to both. Two different health URLs for one service are refused.

# The console

An operator must see during an outage what works and for how long, at 4,000 routers and 300,000 identities, with no password.

## Getting a browser in

Identities are Ed25519 client certificates, which browsers cannot present. Only the last option was built.

| Option | Verdict |
|---|---|
| A second, ECDSA certificate installed in the browser | Issuing it is a write, so a new laptop is locked out during an outage. The tab also dies with its controller. |
| A session token as a cookie on the controller's address | Logins stop at minute 10, when the console matters most. The operator must also trust the cluster's CA in the browser. |
| A loopback proxy with the admin's identity | No new credential at the controller, works at any lease age, and merges all controllers. |

The proxy forwards nothing as it is: it serves its own copy of the page and a few routes, so a stolen cookie can do only [what the page can](console-editor.md#what-a-session-may-do).
Cookies ignore ports, and `holdfast proxy` puts remote services on other ports of the same address. A cookie with `Path=/` would reach
those services, so its path is random.

## Search

A scan of the immutable snapshot needs no index, no lock and no work on a write. The name index answers only prefixes, and operators
know the end of a serial number or a site. All figures are for 300,000 identities, on 32 cores with a load average of 60 to 90.

| Query | `BenchmarkSearch`, 6 runs | From Chromium through the proxy: median and maximum of 15, in two runs |
|---|---|---|
| One name | 14 to 22 ms | 45 and 81 ms; 29 and 54 ms |
| Matches all | 36 to 56 ms | 51 and 93 ms; 47 and 59 ms |
| Two attributes, 8,328 matches | 40 to 69 ms | 72 and 190 ms; 60 and 74 ms |
| Matches none | 25 to 46 ms | 57 and 181 ms; 46 and 58 ms |

The first half of those runs allocated a message for each match that entered the first 20: 34 MB for names stored in descending order.
Reusing the displaced message made it 3 KB. The change in time was within the noise. At 3 million identities a scan should take about
half a second, which would justify an index.

## Cost to logins and dials

No code was added to either path. The sampler reads the gateway's existing counters every 2 s, as a Prometheus scrape does, and takes
each router's lock once. Summarizing 4,000 routers and 7,920 links takes 2 to 4 ms and gives under 8 KiB. Copying the presence before
that holds the routing lock, as a scrape does, every 3 s for each open page. That copy, and throughput with a page open, were not measured.

## What the browser showed

Chromium ran against `holdfast dev` with 48 connects a second: three controllers killed, three paused until both limits passed, their
return, and all five killed. The large maps used generated summaries.

- Charts held a controller's last sample for two intervals. A dead controller's rate was then added to that of the survivors that had
  replaced it, which drew a spike of 30% at the failure. A sample now covers only the interval before it. The charts dip instead, by the last
  seconds that the dead controller never reported.
- The tile for open circuits said "Working" whatever happened. No controller can know that, so it shows the count.
- Offline services were below the first screen, under a green banner. The header now counts them.
- With six regions the cards cut off their numbers, and one arc for each pair would have been 15 arcs. The map now takes the full
  width, and draws only the faulty pairs of a large mesh.
- After the lease ended, three devices caused 925 refused logins a second, about 20 for each attempted connect.

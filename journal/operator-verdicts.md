# Verdicts, loss predictions and complete lists

## The problem

The console judged a device in the browser, from the first 100 of its services and the newest 30 denials, by the browser's clock. It was green
with service 122 down, and `explain` knew nothing of that verdict. A host behind a dead uplink was "online". One dead transit router made six routers faulty.
Nothing told an operator that a site depended on one region.

## Decisions

**One `Verdict` message,** computed in `diagnosis`. The browser keeps only what no single controller knows: the countdown and quorum, which the
client merges from all members. A device's verdict runs the gateway's own path search for each granted service. Comparing the routers' groups would be cheaper,
but is wrong in a cluster with no transit router, and for a site's own services.

**Blame goes to one end.** A link that is down degrades a router only if both ends are in the core.

**`what-if` reuses the search for the core,** with the lost routers excluded, so it cannot disagree with `status`. An identity has no region. A host could be assumed to
move to any router that policy allows, or to die with its routers. The first calls a burned server safe, so the second was taken: it errs toward an alarm.

| 4,000 routers, 2,000 policies, 300,000 devices (`BenchmarkPredictLoss`, 3 iterations, a shared machine) | Time |
|---|---|
| Six losses, checking each router for each group of displaced devices | 2,630 ms |
| The same, with an index from policy to routers | 240 ms |
| The topology, which `status` already built | 8 ms |
| The topology and the warnings | 16 ms |

**Lists page by offset,** because most are sorted by state and have no stable key. Events page by (time, sequence, controller): a time alone loses or repeats
the events of one millisecond, and a busy ingress reports hundreds in one. Search keeps its matches in buckets by name length, which needs no sort:
42 ms against 40 ms before for 300,000 matches (`BenchmarkSearch/scanner`, one run each).

**A removed controller leaves a `gap` event** in each survivor's log of changes. A list in the replicated settings would be exact, but a v0.3.0 member would drop the
field when it applies the write. A `dropped` event would fall off the first page, and out of every period that ends before the removal. A controller
that starts with no log records a gap too, which covers a lost disk and the replacement of every member.

**Who has renewed is presence, not configuration,** because renewal works without quorum. Routers report the certificate that each device presents, and a controller
adds what it issues or accepts itself. `retire-ca` lists whoever no controller vouches for, so missing knowledge refuses. Two wrong guesses on the way:
the issue time alone listed routers that renewed within the 5 s that `rotate-ca` allows for adoption; and the client intersected lists that it assumed
to be sorted, which were in ID order, and so let the retirement through. `TestCARotation` found both.

**An incompatible router is refused before it sends its certificate,** so the controller cannot name it. Its IP address does not identify it behind NAT. Completing every handshake
would hide the cause from the router's own log. The controller therefore completes every second one. A newer router aborts by itself, and gets only a warning with its address.

**A dial that fails at the device reaches nobody,** since a device no longer polls for an unreachable host. When such a dial fails it now resolves past the cache with `has_failed`,
at most once a minute for a service, and the controller logs that. Logging only the controller's own refusal was tried first, and logged nothing: a controller that cannot
vouch for a listener which the ingress holds refuses nothing. A new report message would have needed a queue at the ingress.

## HTTP proxies

The proxy and the direct path raced to a TCP connection, which a transparent firewall always wins. Racing to the first reply byte needs a wrapper that replays the ClientHello,
and a block page or an inspecting firewall still wins. Waiting for the proxy strands a site whose proxy hangs on private addresses. The direct path now
first fetches the peer's certificate on a connection of its own. That costs the server half a handshake, only where a proxy is set and has failed or is slow.

## OIDC scopes

No real provider was available, so these rest on mocks. Keycloak's `invalid_scope` does not name the scope, so each default scope is tried alone. `groups` is requested where a mapping reads it even if
it is not advertised, except at Entra, which has no such scope. An absent claim is a warning and no refusal: most providers omit an empty list, and a policy may select `all`.

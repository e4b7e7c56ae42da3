# Journal

Each file records one decision: the problem, the options with their numbers, what failed, and the choice. An entry describes the code of its day.
The [docs](../docs) describe the present. [bugs/](bugs) has a file for each single bug, which its tests name.

## Consensus and the store

- [The write path](write-path.md)
- [Write throughput](write-throughput.md)
- [A slow leader refused writes](slow-leader.md)
- [Log storage](log-storage.md)
- [Wrong answers about the log](log-answers.md)
- [A rolled-back disk forked the log](log-fork.md)
- [Detecting an old disk](disk-counter.md). **Superseded in part** by [restarted-witnesses](restarted-witnesses.md).
- [Cluster time and the lease after a restart](cluster-time.md)
- [Forced recovery](forced-recovery.md)
- [Memory layout of the configuration store](store-layout.md)
- [Policy decisions without identity-service pairs](policy-index.md)
- [Which controller gets a write](api-client.md)
- [A restarted disk is no witness](restarted-witnesses.md)
- [Unknown elapsed time revokes the signing keys](unknown-elapsed-time.md)
- [Old data is converted once, offline, at one controller](offline-conversion.md)
- [The log makes every check that depends on the state](checks-in-the-log.md)
- [A candidate has its votes confirmed](confirmed-votes.md)
- [One voter in each region](voter-placement.md). **Superseded in part** by [voter-demotion](voter-demotion.md).
- [When a voter without a standby is demoted](voter-demotion.md)

## Access and revocation

- [One function for "is this allowed?"](one-access-check.md)
- [A cache of tickets at the ingress](ticket-cache.md)
- [Issuing tickets before they are needed](ticket-issuance.md)
- [Missing knowledge removes nothing](missing-knowledge.md)
- [A forced recovery that connects do not notice](recovery-revalidation.md)
- [What a host enforces is a permission too](host-permissions.md)
- [Lifting an emergency block](emergency-block.md). **Superseded in part** by [block-ids](block-ids.md).
- [Roles, and authority that outlives a request](roles.md)
- [Staff login and provider keys](staff-login.md)
- [Certificate chains](certificates.md)
- [End-to-end encryption](end-to-end-encryption.md)
- [New TLS keys for a link](link-keys.md)
- [Routers replicate the inputs of a decision](policy-feed.md)
- [A denial is final only from a read index](confirmed-denials.md)
- [Blocks have IDs](block-ids.md)
- [A direct link needs a committed key](direct-link-keys.md)
- [An attribute statement says when it was current](dated-attribute-statements.md)
- [A lost attribute, and a stream that outlasts its token](attributes-after-an-outage.md)
- [Staff names, and the order of ID tokens](staff-names-and-token-order.md)
- [Routers decide from the replica](routers-decide.md)
- [What deciding at routers costs an ingress](cost-of-deciding-at-routers.md)
- [Listeners follow the feed's rule](listener-records.md)
- [Lists of services travel in signed pages and deltas](service-lists.md)
- [A withdrawal is state](withdrawals-as-state.md)

## Circuits and their owners

- [Departures from the model-checked circuit protocol](circuit-protocol.md). **Superseded in part** by [one-owner-per-ingress](one-owner-per-ingress.md).
- [Circuit records and revocation](circuit-records.md)
- [Takeover of everything at once, or only when a path breaks](takeover.md)
- [One owner for all circuits of an ingress, and a feed of changes for everything else](one-owner-per-ingress.md)
- [An egress that holds nothing for a circuit](stateless-egress.md)
- [The structure of the ingress](ingress-structure.md)
- [What a status tells each router](status-fan-out.md)
- [Measuring controllers that get no calls](controller-choice.md)
- [Hedged dials, or failover by timeout alone](hedging.md)

## Failover

- [No router depends on one region](regional-failover.md)
- [The return of a lost region](region-loss.md)
- [A region's return](region-return.md)
- [Backup paths, or reroute by the owner alone](backup-paths.md)
- [Route failover, windows and memory at the endpoints](route-failover.md)
- [Lazy or eager repair](lazy-repair.md)
- [What each kind of repair pacing gains by itself](repair-pacing.md)
- [How an ingress learns that a distant link failed](link-failure-notices.md)
- [Learn of a dead host once](listener-reachability.md)
- [An ingress that is heard, or that dies unnoticed](ingress-failures.md)
- [A standby attachment](standby.md)
- [Devices that lose their ingress](displaced-devices.md)
- [A site without its line](direct-links.md)
- [What earlier faults leave in an ingress's caches](readiness.md)
- [A controller's report pauses no path that delivers](false-loss-reports.md)
- [A restarted listener serves with no controller](restart-without-controller.md)
- [A router reaches a controller through a neighbor](control-through-neighbor.md)
- [The burst 12 s after a fire](late-search.md)
- [The slowest dials at a silent death](dial-tail.md)
- [Two leads: the fire's doubled tail, and route requests during a fleet's restart](fire-tail-and-fleet-restarts.md)
- [What the news of a fault costs](cost-of-news.md)
- [The surge of CPU after a fault](surge-after-a-fault.md)
- [Stalls of streams on a late machine](stalls-of-streams.md)

## Devices and streams

- [The device as one machine](device-machine.md). **Superseded in part** by [client-parts](client-parts.md).
- [Explicit states in the device](device-states.md)
- [A smaller endpoint](endpoint-simplification.md)
- [Resuming a stream, and accepting it once](stream-resumption.md). **Superseded** by [end-to-end-encryption](end-to-end-encryption.md) and [route-failover](route-failover.md).
- [Loss recovery and congestion response of streams](stream-recovery.md). **Superseded in part** by [route-failover](route-failover.md).
- [Hosts: health, resets, callers and shares](hosts.md)
- [The device as four parts](client-parts.md)
- [Early data goes to one listener, whatever the ingress claims](exclusive-early-data.md)
- [A stream's end needs proof, or its outcome is unknown](stream-outcomes.md)
- [The ingress dates each close](dated-closes.md)
- [What a host knows about UDP servers and ports](udp-evidence.md)
- [One C library for other languages](other-languages.md). **Superseded in part** by [end-of-a-stream-in-bindings](end-of-a-stream-in-bindings.md).
- [Who ends a stream in the bindings](end-of-a-stream-in-bindings.md)
- [Dialing one device by its identity](addressable-services.md)
- [Streams that outlast sleep, and devices that stay quiet](sleep-and-battery.md)
- [Renew a session across logins](session-renewal.md)

## Overload

- [Admission at the bottleneck](admission-at-the-bottleneck.md). **Superseded in part** by [admission-by-credit-and-share](admission-by-credit-and-share.md).
- [Overload control](overload-control.md). **Superseded in part** by [admission-at-the-bottleneck](admission-at-the-bottleneck.md).
- [A shortage of CPU must end by itself](overload.md). **Superseded** by [admission-at-the-bottleneck](admission-at-the-bottleneck.md).
- [A neighbor's latency during a flood](isolation.md). **Superseded in part** by [admission-at-the-bottleneck](admission-at-the-bottleneck.md).
- [Congestion collapse at full scale](congestion-collapse.md)
- [Overload behind the ingress](router-overload.md)
- [Starved links in a saturated process](starved-links.md)
- [A busy host](busy-host.md)
- [A host enforces its own level](host-admission.md)
- [A host's backlog stands at its egress](host-backlog.md)
- [Refusing input cheaply, and ignoring none](input-limits.md)
- [Admission by credit and share](admission-by-credit-and-share.md)
- [Choosing a listener by measured delay](slow-listeners.md)
- [Leaving slow routers, links and controllers](slow-paths.md)
- [A router that other programs starve](starved-router.md)
- [Late answers lengthen timeouts](repair-budget.md)
- [The order of a router's input](router-input-order.md)

## Transport

- [The scheduler and the write path](transport-scheduler.md)
- [How a hop keeps its queue in the scheduler](transport-window.md)
- [Lines that lose packets](lossy-lines.md)
- [A line that is full in both directions](two-way-share.md)
- [Letting background frames share packets](shared-packets.md)
- [When a hop waits to share a write](write-coalescing.md)
- [One event loop for each process](event-loop.md). **Superseded** by [runtime-removal](runtime-removal.md).
- [Go's poller in place of the event loop](runtime-removal.md)
- [Firewalls, small MTUs and low descriptor limits](blocked-handshakes.md)

## Speed and size

- [What a connect costs](connect-cost.md)
- [What a connect costs a host](host-cost.md)
- [The cost of a dial and of a login](dial-path.md)
- [What one core serves](node-capacity.md)
- [The controller's floors](controller-floors.md)
- [Throughput of one stream](stream-throughput.md)
- [What a lightly loaded node costs](wake-ups.md)
- [The size of the connect path](connect-path-size.md)
- [The control side of the connect path](control-plane-size.md)
- [The size of the transport](transport-size.md)
- [Socket writes by cause](writes-by-cause.md)
- [A busy host uses all of its cores](host-lock.md)
- [A relay without goroutines](event-driven-relay.md)
- [Sustained connects to a server on another machine](time-wait.md)
- [The routers' plan, updated incrementally](incremental-plan.md)
- [Choosing routers and uplinks by proximity](near-things-first.md)
- [Exporting and applying 3 million identities](large-manifests.md)

## Tunnel, command line and console

- [The tunnel: routes, names and the packet path](tunnel.md). **Superseded in part** by [tunnel-fail-closed](tunnel-fail-closed.md).
- [The tunnel fails closed](tunnel-fail-closed.md). **Superseded in part** by [tunnel-resolver](tunnel-resolver.md) and [tunnel-exemptions](tunnel-exemptions.md) and [gateway-names](gateway-names.md).
- [The command line, tunnels and packaging](cli-and-tunnels.md). **Superseded in part** by [hosts](hosts.md).
- [What a manifest means](manifests.md)
- [Local files that survive a full disk, `sudo` and a crash](local-files.md)
- [Windows and Android without their machines](other-platforms.md)
- [Running the package, the units and the alerts](packaging.md)
- [The console](console.md)
- [A console that answers "why can't this scanner connect?"](console-pages.md)
- [Changing the configuration in the console](console-editor.md)
- [Load and losses in the console](console-load-and-loss.md)
- [Verdicts, loss predictions and complete lists](operator-verdicts.md)
- [Presence, and an explanation that uses it](presence.md)
- [The access log](access-log.md)
- [A resolver process serves DNS when the tunnel does not](tunnel-resolver.md). **Superseded in part** by [queries-behind-the-firewall](queries-behind-the-firewall.md).
- [The tunnel infers no exemption](tunnel-exemptions.md). **Superseded in part** by [stopped-tunnel](stopped-tunnel.md).
- [One allocator for each address of a name](gateway-names.md)
- [A covered server has other addresses](tunnel-other-addresses.md)
- [Tied destinations, oversized lists, and usage that looked like a denial](tied-destinations.md)
- [Files that cannot be renamed over](mounted-files.md)
- [Answers that cannot be proved complete](incomplete-answers.md)
- [Every controller audits each write that it applies](audit-at-apply.md)
- [Circuits that span a period, and the map's round trips](circuits-that-span-a-period.md)
- [A forwarded query is taken behind the firewall](queries-behind-the-firewall.md)
- [The resolver process keeps a stopped tunnel's filters](stopped-tunnel.md)
- [Routers enroll as a fleet](router-keys.md)
- [Replicas in Kubernetes keep their own keys](kubernetes-replicas.md)
- [A tunnel whose device belongs to its parent](tun-socket.md)
- [Each UDP query gets the conntrack zone of its target](dns-conntrack-zones.md)
- [The HTTP proxy reads messages itself](http-proxy.md)

## Simulation and testing

- [Simulator: processes, faults and load](simulator-design.md)
- [Fault injection over real sockets and a real disk](fault-injection.md)
- [Recording and judging a run](history-and-checkers.md)
- [What the simulator could not see](simulator-blind-spots.md)
- [Simulating the loss of a data center](data-center-simulation.md)
- [Simulating slow machines and lossy lines](gray-faults.md)
- [Deterministic simulation of consensus](consensus-simulation.md)
- [Deterministic simulation of the data plane](data-plane-simulation.md)
- [Deterministic simulation of circuit ownership](ownership-simulation.md). **Superseded** by [data-plane-simulation](data-plane-simulation.md).
- [Can the checkers fail?](safeguard-removal.md)
- [Checking the promises from outside](promise-check.md)
- [Faults on separate machines](real-machine-faults.md)
- [Two test targets, and one queue for the slow tests](test-targets.md)
- [The tests of upgrade and conversion in CI](upgrade-tests-in-ci.md)
- [Tests on a machine that stalls](tests-under-stalls.md)
- [A second review of changed tests](test-reviews.md)
- [Existing tests that changed for v0.5.1](changed-tests-v0.5.1.md)
- The state of v0.5.1's fixes: [first](v0.5.1-first-fixes.md), [second](v0.5.1-second-fixes.md)
- [A review by reading, random input and fuzzing](code-review.md)
- [What the code assumes about its libraries](library-assumptions.md)

## Measurements and releases

- [The new data plane at full scale](full-scale.md)
- [The small scenarios after the redesign of failover and admission](small-scenarios.md)
- [Measuring a shaped line and a flood](shaped-line-benchmark.md)
- [Comparing with etcd and Consul](peer-benchmarks.md)
- [Comparing with Nebula, Tailscale and wireguard-go](overlay-benchmarks.md)
- [Measuring v0.3.0 against v0.2.0](v0.3-measurements.md)
- [Measurements from before the fixes of v0.4.1](v0.4-measurements.md)
- [What the fixes of v0.4.1 cost in speed](cost-of-v0.4.1.md)
- [The release check of v0.3.0](release-check.md)
- [Releases](releases.md)
- [What fixing the known bugs by rule costs in the fire](cost-of-rules.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [The proofs at full size](proofs-at-full-size.md)
- [What the work on speed gained, on a quiet machine](speed-measurements.md)
- [The return of a region at full size](return-of-a-region.md)
- [Checking the promises after the feed](promise-check-feed.md)
- [The fires at full size, after the repair budget](fires-at-full-size.md)

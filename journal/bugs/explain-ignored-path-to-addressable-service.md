# `explain` said "Can connect" to an addressable service from a site that was cut off

- **Found by** a tester (a model), whose fuzzer compared `explain` with real dials.
- **Symptom.** The client's router had no link, and no dial worked. `explain CLIENT SERVICE` had no `path` step and said "Can connect to this service".
  With `--host`, or for an ordinary service, it said `site_cut_off`.
- **Cause.** An addressable service is judged by a sample of its hosts. A sample that other sites could reach was accepted without a path from the device's routers.
- **Fix.** `selectHost` looks for a path to one host of each router, and the host that it returns goes through the ordinary `path` step.
  Checking only the sample would have been wrong the other way: a site that is cut off still reaches its own hosts.
- **Tests.** `TestAddressableServiceHasOrdinaryDiagnosis`, and `TestVerdictsAgreeWithDials` in the simulation of the data plane, which failed in 5 of its first 60 seeds.
  That test draws lasting faults, and compares `explain`, the `Network` line, `holdfast_service_reachable` and `what-if` with dials.
- **Wrong guess.** Its next 12 failures in 500 seeds were paused clients, for which the test had assumed a failed dial without making one.

# A single host survived the loss of every region

What this left open is closed in [answers that cannot be proved complete](../incomplete-answers.md).

**Found by:** A model testing the access log and the operator's diagnostics.

**How it showed:** A host bound through routers of two regions. `cluster what-if` lost its service with no region, and status gave no warning.

**Cause:** The regions of the routers were taken for those of the host.

**Fix:** Status warns of a service with one host. No controller knows a host's region, so `what-if` lists a service under `possibly_lost_services` if each surviving host also uses a router of the lost region. Listing it as lost would be wrong for all regions but one.

**Test:** `TestHostWithRoutersInTwoRegionsIsInOne`.

**Cost:** Two hosts in one region that both use routers of two regions appear in `what-if`, and cause no warning in status. `TestKnownIssueTwoHostsOfOneRegionCauseNoWarning` shows that.

## The first fix took two instances for one host

**Found by:** A model reviewing the fix.

**How it showed:** One identity ran `host --instance a` and `host --instance b` in two regions. Status warned of a single host, and `what-if` listed the service for both regions, although it survived the loss of one.

**Cause:** Hosts were counted by identity.

**Fix:** Warnings and predictions count instances. Two processes with the same identity and instance name still count as one.

**Test:** `TestInstancesOfOneIdentityAreSeparateHosts`.

**An attempt that was undone.** Status warned that hosts "may all be in one region" if each used a router of one. But default hosts in two regions use each other's regions too, so a correct deployment warned for ever. A controller does not know where a host is.

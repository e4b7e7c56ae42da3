# A single host survived the loss of every region

**Found by:** A model testing the access log and the operator's diagnostics.

**How it showed:** A host bound through routers of two regions. `cluster what-if` lost its service with no region, and status gave no warning.

**Cause:** The regions of the routers were taken for those of the host.

**Fix:** Status warns of a service with one host. No controller knows a host's region, so `what-if` lists a service under `possibly_lost_services` if each surviving host also uses a router of the lost region. Listing it as lost would be wrong for all regions but one.

**Test:** `TestHostWithRoutersInTwoRegionsIsInOne`.

Two hosts in one region that both used routers of two regions still caused no warning. Status now applies the rule of `what-if`: it warns if each host uses a router of one region. `TestHostsThatShareRegionCauseWarning` shows it.

**Cost:** Hosts of two regions that use each other's routers look the same to a controller, and get that warning too. It says "may", and ends once one host uses no router of that region.

## The first fix took two instances for one host

**Found by:** A model reviewing the fix.

**How it showed:** One identity ran `host --instance a` and `host --instance b` in two regions. Status warned of a single host, and `what-if` listed the service for both regions, although it survived the loss of one.

**Cause:** Hosts were counted by identity.

**Fix:** Warnings and predictions count instances. Two processes with the same identity and instance name still count as one.

**Test:** `TestInstancesOfOneIdentityAreSeparateHosts`.

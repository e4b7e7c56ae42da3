# A single host survived the loss of every region

**Found by:** A model testing the access log and the operator's diagnostics.

**How it showed:** A host bound through routers of two regions. `cluster what-if` lost its service with no region, and status gave no warning.

**Cause:** The regions of the routers were taken for those of the host.

**Fix:** Status warns of a service with one host. No controller knows a host's region, so `what-if` lists a service under `possibly_lost_services` if each surviving host also uses a router of the lost region. Listing it as lost would be wrong for all regions but one.

**Test:** `TestHostWithRoutersInTwoRegionsIsInOne`.

**Cost:** Two hosts in one region that both use routers of two regions appear in `what-if`, and cause no warning in status.

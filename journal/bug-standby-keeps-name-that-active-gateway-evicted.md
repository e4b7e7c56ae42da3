# A standby keeps a name that the active gateway has evicted

**Found by.** A model reviewing [the signed broadcasts](bug-broadcast-redirects-kept-address.md).

**Symptom.** A standby served 250 names of a `/23` range. The devices returned to the other gateway, which evicted most of them for 200 new names.
After the next failover about 20 new addresses reached another service's server, and about 45 were refused.

**Cause.** A name that a client has used at a gateway is its own assignment, and no announcement displaces one. Only a full table evicts: 65,536 names in the default range.

**Still open.** `TestKnownIssueStandbyKeepsUsedNameThatActiveGatewayEvicted`. No fix was tried. Letting announcements displace assignments would let any identity of the cluster redirect an address in use.

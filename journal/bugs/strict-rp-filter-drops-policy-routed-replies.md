# A policy-routed LAN had no DNS under a strict reverse path filter

**Found by** a tester (a model).

**Symptom.** With `rp_filter=1` on the link to which the gateway routed its LAN, the LAN resolved no uncovered name.

**Cause.** The tunnel repeats the query on a socket that is bound to that link. The filter looks the reply's path up without that binding, and finds the main table's link.

**Fix.** Before such a query, the tunnel adds a rule from the link's address and to the DNS port, for the prefix and the table of the route that the socket takes. Its own queries skip the rule, which goes with that table's other rules or with `--remove`.

**Rejected.** Setting `rp_filter=2` or `src_valid_mark` would change the link for every program.

**Test.** `TestStrictReversePathFilterAdmitsRepliesOfPolicyRoute`.

# A gateway that forwarded on some links only inspected no forwarded query

**Found by** a tester (a model).

**Symptom.** With `ip_forward=0` and `forwarding=1` on the LAN and the uplink, devices got the public addresses of covered names.

**Cause.** The rules for other machines' queries depended on `ip_forward` and on `all/forwarding` of IPv6.

**Fix.** They exist if any link forwards. The device and the input link may not, so on such a machine every query is a probe, which reaches the forward hook only if the kernel would forward it. IPv6's `force_forwarding` is read too, which was not run.

**Test.** `TestGatewayThatForwardsOnSomeLinksInspectsQueries`.

# The routing rules of a later VPN took the covered traffic

**Found by** a tester (a model).

**Symptom.** After `wg-quick` had started beside `tunnel`, covered addresses timed out, also after a restart of the tunnel.

**Cause.** The kernel gives a rule without a priority the first rule's, less one. The VPN's rules thus preceded the tunnel's, whose firewall dropped what they took. They also preceded the refusal of queries.

**Fix.** While another program has a rule from 4096 to 5188, a copy of the rules 5189 to 5196 precedes it. The originals stay, for older tunnels and for the documented repair, and the copy of the refusal only jumps to its original.
A lower priority counts as an administrator's choice: it may be a VRF, a moved local table, or a rule that keeps a LAN out.

**Rejected.** With a permanent rule at priority 1, all later rules would get priority 0, in the reverse of the order that `wg-quick` needs. One early rule for the firewall's mark would leave a socket the VPN's address, and `wg-quick` drops replies to that from another link.

**Test.** `TestRoutingRulesOfLaterVPNTakeNothingCovered`, with the commands of `wg-quick` and no WireGuard device.

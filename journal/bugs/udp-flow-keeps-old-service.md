# Datagrams kept going to an address's former service

**Found by.** A model testing `tunnel`, its name server and forwarding hosts.

**Symptom.** One `apply` moved an address to another service. Of 100 datagrams that an existing socket sent 11 to 31 s later, the former server got all.

**Cause.** A flow looked its route up once, and lives as long as it carries datagrams.

**Fix.** Each change of the services ends the flows whose route differs. It also resets the TCP connections that their own service no longer covers, whose later segments would otherwise take the default route.

**Test.** `TestMovedAddressLeavesItsFormerService`.

**Cost.** Removing an address or port from a service with a fixed target now resets the connections through it, as it did for a forwarding host.

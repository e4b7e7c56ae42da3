# A former address delayed each link by 30 s

**Found by** a model testing failover.

**How it showed.** After transit routers had moved, their restarts left edge links down for 29 s. After a healed cut, reconnects took 7 to 14 s.

**Cause.** A router tried a neighbor's addresses in turn, and a silent one took the whole connect timeout. Within one connect, retries followed the kernel's backoff. By reading: a controller that had not heard a neighbor also erased its address from the saved configuration.

**Fix.** Each address has its own loop, and only one handshake at a time may complete. Beside a pending connect to a neighbor or a controller, another starts every 2 s. A configuration without an address keeps the known one.

**Test.** `TestSilentAddressDoesNotDelayLink`, `TestConfigWithoutAddressKeepsTheKnownOne`.

**Cost.** About one SYN a second to each silent address.

# Nothing listened at `--dns-listen` during a start

**Found by** a tester (a model). With 10,000 covered addresses, a LAN's lookups were refused for 1 to 2 s at each start, and for 5.7 s on busy cores.

**Cause.** The resolver process released that socket with the device, and the tunnel bound it only after it had set its routes. At a stop, the takeover waited for the deletion of the routes.

**Fix.** The resolver process keeps the socket until the tunnel's first state, and the tunnel binds it at the reply. A stop hands over before it deletes the routes. A bind that fails is repeated at the next reconcile.

**Rejected.** `SO_REUSEPORT` would close the remaining gap of one message, and let two tunnels share an address with no error.

**Test.** `TestResolverServesDNSListenAddressWhileTunnelStarts`.

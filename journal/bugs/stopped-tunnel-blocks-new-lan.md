# A stopped tunnel blocked the LAN that the machine joined

**Found by** a tester (a model).

**Symptom.** With `10.0.0.0/8` covered and the tunnel stopped, every neighbor on a new `10.5.0.0/24` was unreachable.

**Cause.** The resolver process had only the routes that the tunnel had planned for the previous network.

**Fix.** The saved state also has the services' subnets. The resolver process plans its routes from them as the tunnel does, and guards the new LAN.

**Failed attempt.** The first version also deleted the guard of a former LAN, as a running tunnel does. `TestFormerLANOfStoppedTunnelIsUnreachable` showed that a lookup without ports then takes the default route, so the resolver process only adds guards.

**Cost.** `IDENTITY_FILE.resolver` gains a field, and holds each subnet twice.

**Test.** `TestStoppedTunnelLeavesNewLANLocalAndGuardsIt`.

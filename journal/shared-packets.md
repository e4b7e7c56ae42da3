# Letting background frames share packets

## Problem

At full scale the transit routers' machines were limited by packets and not by bytes. An access router's uplink carries about one
connect a second, so batching "what queued during the last write" never batches anything. By estimate, of 255,000 end-to-end frames a
second, 105,000 are frames that nobody waits for: registrations of backup paths and their answers, their renewals, and digests.
Another 15,000 are acknowledgments of opens, which the host's reply follows within a millisecond.

## Options

| Option | Verdict |
|---|---|
| Delay every write by a millisecond | Batches nothing on a quiet link, and costs every hop of every connect. Not built. |
| Register and renew less often | Trades packets for slower repair after a lost notice. Not built. |
| Let a frame wait for the connection's next write | Chosen. A link sends a heartbeat every 200 ms anyway, so a background frame costs no packet. |

`wire.Conn.SendWithin` is the one mechanism. Background frames wait up to 300 ms at each hop, an open's acknowledgment 5 ms at the
egress only, and releases and control heartbeats 500 ms. The ownership simulation delays and reorders background frames likewise.

## Results

| Scenario | Before (cf16d79) | After (75fe9b3) | |
|---|---|---|---|
| `region-fire.yaml --scale 0.2`, one run: TCP segments | 68.4 million | 63.1 million | 8% fewer |
| The same: processor seconds | 4,021 | 4,065 | no gain |
| The same: warm p99 / p99.9 after the fire | 175 / 319 ms | 187 / 375 ms | worse, but the runs lost different transit routers |
| `hot-service.yaml`, seeds 12 and 13: TCP segments | 9.86 and 9.42 million | 9.47 and 8.98 million | 4% fewer |

The gain is far below the estimate. These runs have few egresses, so many circuits share each path and there are few registrations;
they also count the devices' own connections. At full scale, with 240 egresses, the change was never measured alone.

## A wrong guess

A survivor's machine counted 85,000 to 110,000 TCP segments a second where the protocol explains 53,000, and I looked for a hidden
source of traffic. Every machine shows about twice its expected count, whatever its role. The likely cause is that the tunnels of the
virtual network are TCP too, so that each packet is counted twice. That was not confirmed.

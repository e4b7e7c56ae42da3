version: 1
name: small-loss
description: The east's data center is killed, and its sites have no other uplink. The west's devices then restart. Every connect is a redial.
duration: 6s
topology:
  regions: [{name: east, controllers: 1, site_share: 0.4}, {name: west, controllers: 2, site_share: 0.6}]
  round_trips: [{between: [east, west], time: 20ms}]
  routers: {access: 5, hosting: 4, transit: 4}
  uplinks: 2
population:
  identities: 20
  hosts: 8
  services:
    - {name: everywhere, count: 2, hosts_per_service: 2}
    - {name: eastern, count: 2, regions: [east]}
    - {name: western, count: 2, regions: [west]}
  policies: {count: 1, common_services: 4}
traffic:
  connect_timeout: 1s
  connects:
    - {kind: warm, lifetimes: [{share: 1, mean: 10h}], initial_circuits: 40, redial_within: 500ms}
  admin: {predicts_losses: true}
faults:
  - {at: 3s, action: kill, target: {role: data_center, regions: [east]}, for: 1s}
  - {at: 3s, action: power_off_devices, target: {regions: [west]}, for: 10ms}

version: 1
name: small-slow
description: The sole host of a service is slow, and devices use each kind of dial.
duration: 8s
topology:
  regions: [{name: east, controllers: 1, site_share: 1}]
  routers: {access: 1, hosting: 2, transit: 2}
  uplinks: 2
population:
  identities: 10
  hosts: 2
  services: [{name: app, count: 2}]
traffic:
  connects:
    - {kind: warm, rate: 20}
    - {kind: warm, rate: 20, dial: plain}
faults:
  - {at: 2s, for: 4s, action: slow, running_share: 0.2, min_stall: 400ms, max_stall: 400ms, target: {names: [host-1]}}

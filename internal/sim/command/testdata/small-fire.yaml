version: 1
name: small-fire
description: The smallest run that loses quorum, a transit router and a hosting router.
duration: 14s
topology:
  regions: [{name: east, controllers: 2, site_share: 0.5}, {name: west, controllers: 1, site_share: 0.5}]
  round_trips: [{between: [east, west], time: 20ms}]
  routers: {access: 2, hosting: 4, transit: 4}
  uplinks: 2
  site_line_mbit: 4
population:
  identities: 20
  groups: [{name: stations, share: 0.5}, {name: handhelds, share: 0.5}]
  services: [{name: app, count: 4}]
  site_services: 1
traffic:
  connect_timeout: 5s
  connects:
    - {kind: warm, group: stations, rate: 10, lifetimes: [{share: 1, mean: 10s}], initial_circuits: 20}
    - {kind: warm, group: stations, period: 5s, at_site: true, reply_bytes: 50000}
    - {kind: cold, group: handhelds, rate: 0.5}
    - {kind: forbidden, group: stations, rate: 1}
  probes: {count: 10, period: 500ms}
  pushes: [{count: 2, period: 500ms}, {count: 2}]
  transfers: [{count: 1, bytes: 100000}, {count: 1, direction: upload, bytes: 100000}]
  readers: {count: 1}
  admin: {write_rate: 4, change_rate: 2, read_rate: 4, linearizable_read_rate: 2}
faults:
  - {at: 2s, action: power_off, target: {role: controller, regions: [east]}, for: 7s}
  - {at: 4s, action: kill, target: {role: transit, pick: busiest}, for: 4s}
  - {at: 5s, action: kill, target: {role: hosting, count: 1}, for: 1s}

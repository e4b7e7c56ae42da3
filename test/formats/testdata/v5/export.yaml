# BEGIN holdfast export v1. Keep the END line below, without which this file is refused as truncated.
---
kind: Identity
name: admin
admin: true
---
kind: Identity
name: interrupted
---
kind: Identity
name: scanner
attributes: [scanner]
---
kind: Identity
name: stolen
role: viewer
blocked: true
---
kind: Service
name: printer
---
kind: Service
name: wms
attributes: [warehouse]
addresses: [wms.example, "10.20.0.0/24"]
ports: [tcp/80, udp/161]
---
kind: Router
name: edge
region: east
---
kind: Policy
name: everyone-uses-edge
action: use_router
identities: {all: true}
routers: {all: true}
---
kind: Policy
name: scanners-bind-warehouse
action: bind
identities: {any_of: [scanner]}
services: {any_of: [warehouse]}
---
kind: Policy
name: scanners-dial-warehouse
action: dial
identities: {any_of: [scanner]}
services: {any_of: [warehouse]}
---
kind: Terminator
name: wms-direct
service: wms
router: edge
target: "127.0.0.1:18403"
# END holdfast export v1

---
kind: Identity
name: admin
admin: true
---
kind: Identity
name: scanner
attributes: [scanner]
---
kind: Identity
name: stolen
blocked: true
---
kind: Service
name: printer
---
kind: Service
name: wms
attributes: [warehouse]
---
kind: Router
name: edge
region: east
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
target: 127.0.0.1:18403

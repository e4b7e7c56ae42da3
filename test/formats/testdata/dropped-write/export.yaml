---
kind: Identity
name: admin
admin: true
---
kind: Identity
name: scanner
---
kind: Service
name: wms
---
kind: Policy
name: dial
action: dial
identities: {names: [scanner]}
services: {names: [wms]}

# The laptop may dial the service web, which web-host hosts.
kind: Identity
name: laptop
---
kind: Identity
name: web-host
---
kind: Service
name: web
---
kind: Policy
name: laptop-dials-web
action: dial
identities: {names: [laptop]}
services: {names: [web]}
---
kind: Policy
name: web-host-binds-web
action: bind
identities: {names: [web-host]}
services: {names: [web]}

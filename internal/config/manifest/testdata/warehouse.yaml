kind: Identity
name: scanner-0001
attributes: [scanner, site-12]
---
kind: Identity
name: wms-host
---
kind: Service
name: wms
attributes: [warehouse]
close_on_session_expiry: true
---
kind: Router
name: edge-1
region: east
uplinks: [transit-1]
---
kind: Router
name: transit-1
transit: true
---
kind: Policy
name: scanners-dial-warehouse
action: dial # or bind
identities: {any_of: [scanner]}
services: {names: [wms]}
---
kind: Policy
name: everyone-uses-routers
action: use_router
identities: {all: true}
routers: {all: true}
---
kind: Terminator
name: wms-direct
service: wms
router: edge-1
target: 127.0.0.1:8080
precedence: standby
weight: 5
---
kind: HostSettings
service: wms
host: wms-host
cost: 10
---
kind: OidcProvider
name: corp
issuer: https://login.example
audience: holdfast
mappings:
  - {claim: groups, value: "true", attributes: [staff]}
jwks: {"keys": [{"kty": "OKP", "crv": "Ed25519", "x": "O2onvM62pC1io6jQKm8Nc2UyFXcd4kOmOsBIoYtZ2ik"}]}
---
kind: Assertion
name: scanners-reach-wms
expect: allow
action: dial
identities: {all_of: [scanner, site-12]}
services: {names: [wms]}

# A tunnel whose device belongs to its parent

## Problem

An Android app gets a TUN descriptor from `VpnService`, and no privilege. It is denied route netlink and `/proc/net`. The tunnel created its own device, routes, rules and nftables.
There is no NDK here, so no AAR or shared library can be built for Android. A pure-Go executable can, on arm64.

## Choice

The app runs the executable as a child, and the two talk over a Unix socket. The core already went through the interfaces `device` and `system`, so the parent is a second implementation of both.

| Question | Options | Choice |
|---|---|---|
| Who listens | The tunnel, or the parent | The parent, which outlives the tunnel's restarts and keeps the routes meanwhile |
| Encoding | Protobuf, or lines of JSON | JSON, which Android parses without a library |
| Descriptor | Inherited once, or sent for each change | Sent. Android cannot change a device's routes, only create another. |
| Own sockets | Exclude the app from its VPN, or `protect` each | `protect`, so that the app itself can use services. A refusal fails the dial, which would otherwise enter the tunnel. |
| The socket's name | Abstract with a check of the peer, or a path | A path. Any app can take an abstract name, and the parent gets the use of the identity. |

## What was still tied to Linux

Three calls outside `system` used netlink, and would have failed silently on a device: the deletion of a conntrack entry around each forwarded query, the lookup of a redirected query's destination,
and `net.InterfaceAddrs` for the log line about other machines. So the test runs the tunnel under a seccomp filter that kills it at its first netlink socket, with an empty `/proc`, and first proves the filter on `ip link`.

Calls to the OIDC provider were exempted by destination, which a parent cannot do. They use protected sockets in this mode. No test covers that.

## Limits

Nothing has run on a device. The test's parent marks sockets and replaces devices as Android documents it, and under qemu-user the names of routers are not looked up, since the test uses addresses.

A review with a parent written from the guide alone found one bug: a message of unknown type ended the tunnel if it reused a field's name with another JSON type. The type is now decoded first.

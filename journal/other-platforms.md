# Windows and Android without their machines

## A rename over an open file

Windows refuses it, and a refresh token that could not be saved is lost at exit, because the provider has revoked the old one.
Retrying for 2 s outlasts another reader, and is all that the identity file gets: a renewal keeps the key, and is repeated. It does not outlast a backup program.
A rename with POSIX semantics needs every reader to share deletion, which others' programs do not. So the token and state files fall back on `NAME.new`, which their readers prefer.
The identity file does not, because a stale copy would shadow one that a user has replaced.

The smoke test takes 17 s. Go's runtime needs `ProcessPrng`, which Wine 8 lacks: the linker makes a library that forwards it to `RtlGenRandom`, with no compiler.
`os.RemoveAll` fails under Wine 8, so the tests remove their files one by one.

## Names on Android

There is no `resolv.conf`, and a fixed public server would bypass private DNS and VPNs.
The resolver therefore sends each query to the system's service, with the command that the C library uses. It has run only against a mock.

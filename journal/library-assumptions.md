# What the code assumes about its libraries

Each assumption was read against the library's source at the version in `go.mod`. Files are relative to that module. Two were wrong, and
one more turned up in fuzzing. The faults that the same review found elsewhere are in [code-review.md](code-review.md).

## go.etcd.io/raft/v3 3.7.0

| Assumption | Source | Result |
|---|---|---|
| `MsgStorageAppend.Term` is nil unless the hard state changed, and then term, vote and commit are all set | `rawnode.go` `newStorageAppendMsg` | Holds |
| Votes and append acknowledgments leave only as responses of that message, so delaying those until the fsync is enough | `raft.go` `send`, `Config.AsyncStorageWrites` | Holds |
| In one `Ready` the append precedes the apply, so waiting for the current batch makes the commit index durable | `rawnode.go` `readyWithoutAccept` | Holds by construction. The documentation allows any order between the two targets, so check it at each upgrade. |
| `TickQuiesced` advances the leader lease and never campaigns | `rawnode.go`; `inLease` in `raft.go` `Step` | Holds. It is deprecated. |
| Raft's own election timer cannot be seeded | `raft.go` `globalRand` | Holds |
| `ForgetLeader` is safe | `raft.go` `MsgForgetLeader` | Holds under `ReadOnlySafe`, which we use |
| A heartbeat's commit index is at most what the follower acknowledged | `raft.go` `sendHeartbeat` | Holds |
| A ReadIndex is confirmed only by heartbeats sent after it, in the same term | `read_only.go`; `raft.go` `reset` | Holds. A counter does it, and not the request's context. |
| A ReadIndex waits for a commit in the leader's term | `raft.go` `stepLeader` | Not for a sole voter. The core does not rely on it: `hasApplied` also requires the term. |
| A follower drops proposals | `raft.go` `disableProposalForwarding` | Holds |
| A second membership change is refused while one is unapplied | `raft.go` `pendingConfIndex` | It becomes an empty entry and no error. The core repeats changes and skips empty entries, so the effect is the same. |
| No member campaigns with a committed, unapplied membership change | `raft.go` `hup` | Holds |
| A snapshot's data is opaque, and one that omits its receiver is ignored | `raft.go` `restore` | Holds. Ours has the current membership. |
| `RawNode.Step` fails only for local messages and unknown responders, apart from dropped proposals | `rawnode.go` `Step` | Holds |

## Pebble 2.1.7 (`record`, `vfs`)

| Assumption | Source | Result |
|---|---|---|
| `Writer.Flush` writes the whole record, rewrites no earlier byte and does not sync | `record/record.go` `writePending` | Holds. We sync after it. |
| `Reader.Offset` is the end of the last record read | `record/record.go` | Holds |
| The reader's error cannot be trusted to tell a torn tail from corruption | `Reader.Next` | We do not use it for that: `hasLaterRecord` decides. |
| `SyncData` is `fdatasync`, and a directory's `Sync` is `fsync` | `vfs/default_linux.go` | Holds |
| `File.Write` may modify its argument | `vfs/vfs.go` | Snapshots copy first. The other writers do not read the written bytes again. |
| `Create` replaces an existing file | `vfs/vfs.go` | Holds. Its mode is 0666 less the umask, so privacy rests on the directory's 0700. |
| `Lock` excludes other processes and this one | `vfs/file_lock_unix.go` | Holds. Within a process it compares path strings. |

Not checkable in a library: a torn append is assumed not to damage the synced bytes of the same sector.

## crypto/tls, crypto/x509 and net/http (Go 1.26)

| Assumption | Source | Result |
|---|---|---|
| With `RequestClientCert`, `VerifyConnection` runs even if no certificate is sent | `handshake_server_tls13.go` `readClientCertificate` | Holds |
| Possession of the key is still checked | The same | Holds, but after `VerifyConnection`. Our callback has no side effect on access. |
| The result of `GetConfigForClient` governs the handshake, session tickets included | `handshake_server.go`, `handshake_server_tls13.go` | Holds |
| An empty ALPN result can mean HTTP/1.1 | `negotiateALPN` | Holds. A router refuses it. |
| `CheckSignatureFrom` refuses a parent that is not a CA, and checks neither time nor path length | `x509.go` | Holds. `chainsToRoot` checks the path length. |
| A parsed `MaxPathLenZero` means a limit of 0 | `parser.go` | Holds |
| A pending handshake holds bounded memory | `common.go` | A certificate message can be 256 KiB, so 4,096 handshakes can hold 1 GiB for 5 s. |
| `Server.Serve` calls `Accept` and `ConnContext` alternately in one goroutine | `server.go` `Serve` | Holds, but is undocumented. `handoffListener` authenticates by it, so check it at each upgrade. |
| The HTTP/2 client repeats only requests that the server did not process | `h2_bundle.go` `canRetryError` | Holds, except after a peer's `PROTOCOL_ERROR`. The repeat has the same request ID. |

## golang-jwt/jwt 5.5.0

| Assumption | Source | Result |
|---|---|---|
| `ParseUnverified` calls no method of the claims | `parser.go` | Holds |
| `WithValidMethods` restricts the algorithm | `parser.go` | Not in `ParseUnverified`. `decodeSession` checks it, and verification is always Ed25519. |
| `Verify` does not panic on a key of the wrong size | `ed25519.go` | Holds |

## Connect 1.21.1 and protobuf

| Assumption | Source | Result |
|---|---|---|
| `WithReadMaxBytes` bounds the decompressed size, but reads an oversized body to its end | `protocol_connect.go` `UnmarshalFunc` | Holds. `limitBody` stops that. |
| Its own `ResourceExhausted` and `InvalidArgument` precede the handler | The same | Holds |
| A unary interceptor does not see streams | `interceptor.go` | Holds. Both streams encode their own errors. |
| GET reaches only procedures marked free of side effects | `protocol_connect.go` | Holds. We mark none. |
| **A string that was decoded can be encoded** | `codec.go`; the generated `UnmarshalVT` | **Wrong.** vtprotobuf accepts invalid UTF-8, and `proto.Marshal` refuses it. One such service name ended every audit stream, one instance failed `ListTerminators`, and one router address failed every enrollment. All three are now replaced or refused on entry. |

## go-jose 4.1.8 and OpenID Connect

The specification was not at hand, so the last two rows are from memory of Core 1.0, section 3.1.3.7.

| Assumption | Source | Result |
|---|---|---|
| `ParseSigned` accepts the compact form only, so there is one header | `jwt/jwt.go` | Holds |
| An absent `nbf` or `iat` is the zero time | `jwt/claims.go` | Holds |
| Unknown `crit` headers are refused | `signing.go` | Holds |
| `IsPublic` is false for private and symmetric keys, and an unknown type has its own error | `jwk.go` | Holds |
| **A token may name other audiences if it has no `azp`** | Core | **Wrong:** untrusted audiences must be refused. Several audiences now need our `azp`. |
| `nonce` is checked by whoever sent it | Core | We send none, so an ID token is a bearer credential until it expires. |

## goccy/go-yaml 1.19.2

Decoding a longer sequence into a Go array panics (`decode.go` `decodeArray`). Only a scenario's `between` was an array.

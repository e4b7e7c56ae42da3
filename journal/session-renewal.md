# Renew a session across logins

## Problem

A session served one token, so a device made a handshake with each listener after each login. In the region fire 59% of the connects paid for one, at about 416 µs of a host's CPU.
[Encryption](../docs/internals/encryption.md#renewal) has the protocol.

## Options

| Option | Why, or why not |
|---|---|
| Tickets under a key of the listener, as in TLS | No state at the host, but whoever takes that key reads every renewed session of the last 8 hours |
| Tickets under keys that controllers share with hosts | Saves the token's signature too, and puts a secret of every host in every controller |
| Keep the session, and send the new token inside it | The session's secret would live for 8 hours, and open all of its past streams. Its record of stream numbers would too. |
| **A single-use secret at both ends, from which a new session is derived** | About 130 bytes for each device and listener. Replays, refusals and expiry stay as they are, because the result is an ordinary session. |

**A listener that has lost the secret** cannot authenticate a refusal, so early data could go nowhere else, and a fallback handshake would have to be deduplicated against the renewal.
I designed that fallback, and dropped it for a promise: the listener never evicts, and grants nothing when it is full. Only a process restored from a snapshot meets the gap, with one unknown outcome.

**The request** hides in the hello's grant as an unknown protobuf field, because v0.4.1 ignores a new form and refuses a longer reply. Granting a secret unasked would fill a host's table during an upgrade,
with one for each login of each old device.

## Result

| µs | Handshake | Renewal |
|---|---|---|
| `BenchmarkSession`, host | 361 | 95 |
| The same, device | 237 | 12 |
| Added to a real `host`'s connect, `bench overload --handshakes --rate 800`, three runs on a busy machine | 340 to 525 | 140 to 280 |

What remains is the token: an Ed25519 check and its JSON.

A model of the region fire's dials, with a login every 7.5 minutes and with its cold connects, gives these shares of the connects:

| | Handshakes | Renewals |
|---|---|---|
| Without renewal | 54% | |
| Secrets of 1 hour | 21% | 33% |
| **Secrets of 8 hours** | 8% | 46% |
| The same, in a device's first hour | 23% | 33% |

**The simulator shows little of this.** Its devices start with only the sessions of their initial circuits, about seven each, and a run lasts 200 s. So most of its handshakes are a device's first at that listener.
At scale 0.02, before the fire 62% of the connects made a handshake and none a renewal, and in the minute after it 57% and 12%. I left it so: giving each device the secrets of its 55 services would take 15 million handshakes at full size,
and the present start is the worst case.

That case is real. A restarted host, a host that takes over from a dead one, and a device that has just started all need handshakes. **Size a host for them.**

## Costs

- A stolen renewal secret opens later sessions for up to 8 hours, where a stolen session secret ended with its token. In return, the listener's key no longer opens the early data of most sessions.
- A host keeps a secret and an account for 8 hours after a device's handshake, also for a process that has exited.

## Review

A language model that did not write the protocol reviewed it, by reading the code and with the three tests named here. No person has, and nothing is proven formally. It found no defect that needs a change.

| Question | Result |
|---|---|
| Key separation | One HKDF call, salted with the header, yields three disjoint keys. The successor has its own label under the forward secret, beside those of streams. |
| Nonce reuse | The key with the zero nonce seals one message, and has a random salt of 128 bits. A renewal's reply has no randomness, so its stream keys are safe only because a listener accepts each renewal once. |
| Replay, of either copy of an open | The record of the session and the replacement of the secret happen in one hold of the lock. The record stops a replay, and after its removal the secret no longer decrypts it. `TestReplayedRenewalsDeliverNothingAndKeepChain` |
| Concurrent sessions, reordered and lost replies | A device removes a secret before it uses it, and each handshake starts its own chain. So a late reply can only replace one valid secret with another. `TestOverlappingSessionsLeaveOnlySharedSecrets` |
| Downgrade, forged promise | The request is inside the signed hello, and the promise inside the reply's associated data. `TestRouterCannotAlterRemoveOrAddPromise`. A router can force handshakes by dropping frames, which costs only CPU. |
| Rekeyed or revoked device | The token must name the key that signed the handshake, and routers check the open's label as before. |
| A lost renewal | The device repeats the same message, as it does a hello, so the outcome is the same. |

Three differences from a handshake remain:

- **`cluster step-time` past a secret's expiry.** A host that has learned the new time drops the secret, while a device with the old time still renews. That dial gets a notice, and with exclusive early data `OUTCOME_UNKNOWN`.
  A handshake gets a refusal and is repeated after a login, but only if the host has dropped no session with a later token, which after such a step is rare at a busy host. So the listener's retention stays in cluster time.
- **A host that is restored from a snapshot of its memory** can accept a recorded renewal again, and then reuses that stream's key and nonces, where a handshake would get a new forward secret. The sessions in the snapshot already had that weakness. [A salt in the reply](bugs/restored-host-reuses-renewal-keys.md) has since closed this.
- **A copy that a router has altered** gets a notice, where an altered hello is dropped and the other copy is used. That router could forge the notice anyway.

# A block's event omitted the person's other identities

**Found by** a model reading the access log's code.

**How it showed.** `block eve` also blocks `eve+phone`, but a search for that name found no `block` event.

**Cause.** The event named the request's identity, not the result's.

**Fix.** Each blocked identity has an event.

**Test.** `TestBlockEventsNameEveryIdentityOfSubject`.

**Cost.** One more event for each further device of the person.

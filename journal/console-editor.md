# Changing the configuration in the console

An admin must see what a change does before it applies, with 300,000 identities and 100,000 services and policies, and must not overwrite another admin's edit.

## One validator

A form produces a manifest in JSON. `manifest.Parse` reads it, the dry run of `Apply` evaluates it, and `manifest.WriteDiff` prints it. The page checks only that a name is present.
Sending protobuf objects would have skipped the manifest's checks, such as that for pasted punctuation. A form starts from the exported document, so a field that it lacks survives an edit.

## Concurrent edits

| Option | Verdict |
|---|---|
| `expected_index` from when the form opened | It covers every object, so one enrollment while an admin types would fail the edit. |
| A new condition on one object, in the log | It needs a revision of the store's rules. It would also let another admin's policy alter who gains access after the review. |
| A hash of the object from when the form opened, and `expected_index` from the review | Built. |

After `CONFLICT` the page previews again. It applies at the new index only if the difference, the warnings and the listed access are equal, and otherwise shows the new review.
With only that rule, a network whose enrollments never pause for the length of one preview could not be edited: each attempt had a conflict, and each new device altered the review.

| Option for a busy network | Verdict |
|---|---|
| Compare the previews, and then write with no condition | Two edits of one object could both pass the comparison. |
| Always ignore identities | A review that has been open for an hour would apply although it omits the devices added since. |
| The first attempt covers every object, and later ones set `has_narrow_condition` | Built, as a rule of revision 3. It covers services, policies and the name of a new device. A device that arrives after the last comparison gets what it would have got by arriving just after the edit. |

## Who gains or loses access

`ListLostPermissions` visits pairs of an identity and a service, and stops after 524,288 steps. A policy from all to all has 3 × 10^10 pairs here.
`ListAccessGains` instead makes one bitset of services for all identities that the same rules select, and subtracts the old bitset from the new. Losses are the same search with the snapshots exchanged.
A test compares it with the store's naive model over random histories.

These times are from a click or a navigation to the result in Chromium, against `holdfast dev` on 3 cores that another cluster shared. There were 300,000 identities with 4,000 sets of attributes,
100,000 services, and 100,000 policies that each name one identity and one service.

| Step | Three runs |
|---|---|
| The first page of policies | 574, 91, 127 ms |
| A filter with one match | 147, 68, 190 ms |
| The review of a service's new attribute | 998, 921, 939 ms |
| The review of a policy from all to all | 1,958, 1,948, 1,924 ms |

The bitsets still cost time for each distinct set of rules, so each search ends after 3 s and the page says so.

## What a session may do

The proxy now writes with an admin's identity. It has no general `Apply`: it builds the transaction from one service, policy or device.
Without one more check that would contain nothing, because a token for the admin's own name would give a session lasting credentials. So it refuses a token for an identity that has a role.

## The browser test

One run of the cross-origin test hung until it was killed. It closed a tab as soon as a form's response arrived, while that navigation was committing, which is the likely cause.
It now waits for the load first.

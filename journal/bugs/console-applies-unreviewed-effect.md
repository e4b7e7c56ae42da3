# The console applied an effect that no review had shown

**Found by** a tester (a model), in the browser.

**How it showed.** After one "review it again", the review stayed valid whatever happened to routers and terminators. *Apply the deletion* removed a terminator that another admin had added since,
and a `use_router` policy granted a router that had gained an attribute.

**Cause.** A repeated review applies under `has_narrow_condition`, so that a stream of enrollments cannot block it. That condition listed only services and policies.

**Fix.** It covers every kind that a review depends on, but identities. A conflict leads to a new preview, as before.

**Test.** `TestNarrowConditionExemptsOnlyOtherIdentities`.

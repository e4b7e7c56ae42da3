# An imported attribute locked a person out

**Found by** a model testing the operator's tools.

**Symptom.** `import` gave a self-enrolled person one more attribute, and exited 0. Their next login was refused, and the new enrollment that it asked for discarded the attribute. `apply` did the same.

**Cause.** A login requires that the ID token grants every attribute of a self-enrolled person. A put did not know that rule.

**Fix.** Such a put is refused before it enters the log, and the error says to map a claim. Letting it take over the attributes was rejected: that makes the person's groups permanent, which an earlier bug did.

**Cost.** An export of v0.4.0 is refused if it lists an attribute that such a person has lost since. So is an attribute that the ID token does grant, which a controller cannot know:
to undo the removal of one, the person must enroll again (`TestKnownIssuePutCannotRestoreAttributeOfSelfEnrolledPerson`). With a provider, each put of an identity costs one more lookup.

**Test.** `TestPutAddsNoAttributeThatALoginWouldRefuse`.

**Narrowed.** A put may add an attribute that the provider grants to everyone, because no login can lack it. `TestPutRestoresAttributeThatEveryIDTokenGrants` failed before.
A mapped attribute stays refused. A person who had it and one who never had the claim leave the same identity in the store, so accepting it for one locks out the other.
Telling them apart takes a stored list of each person's granted attributes, which was not tried.

# A YAML tag was ignored

**Found by** a model testing the product. `services: !not {any_of: [secret]}` granted `secret`. A `required_claims:` with no value admitted everyone.

**Cause.** The decoder read only a node's kind and text, and took null for an omitted field.

**Fix.** Every YAML file refuses tags other than the core ones. The library leaves no trace of the bare tag `!`, so that is found in the text at the node's position. A null or repeated required claim is refused.

**Test.** `TestNoSyntaxIsIgnored`.

**Cost.** One more pass over a file that contains `!`.

## An empty `required_claims` still admitted everyone

**Found by** a model testing the operator's tools, as a lead. `required_claims: {}` and `[]`, which a template gives for an unset variable, were accepted.

**Cause.** The check covered only null. **Fix.** It covers an empty mapping and an empty list. **Test.** `TestNoSyntaxIsIgnored`.

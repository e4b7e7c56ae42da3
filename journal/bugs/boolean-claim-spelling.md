# `value: True` never matched a boolean claim

**Found by** a model testing the operator's tools, as a lead.

**Cause.** A manifest keeps a scalar's text, and a boolean claim was compared with `true` or `false` exactly.

**Fix.** A boolean claim matches in any case. Changing the text in the manifest was rejected: it would miss stored providers, and break a mapping for a string claim `True`.

**Test.** `TestBooleanClaimMatchesEveryYAMLSpelling`.

**Cost.** A stored mapping or required claim with `True` or `False` takes effect on each controller as it is upgraded.

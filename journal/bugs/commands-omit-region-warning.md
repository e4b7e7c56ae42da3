# Three commands did not warn of a write that only one region held

**Found by** a model testing the operator's tools.

**How it showed.** With only one region running, `apply` warned, and `cluster add`, `cluster remove` and `resolve` did not. A forced recovery can lose such a write.

**Cause.** The first two ignored `region_durable`, and the answer to `ResolveRequest` had no such field.

**Fix.** That answer has the field, and the three commands print the warning. A controller of v0.4.0 omits it, and `resolve` then does not warn.

**Test.** `TestCommandsWarnWithoutSecondRegion`.

**Cost.** One optional field in the API.

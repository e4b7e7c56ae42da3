# A refused `router init` replaced an identity's key

**Found by** a model testing the operator's tools. An identity and a router had one name, and the deployment guide's command locked the identity out.

**Cause.** `--for` prefers the identity, and `router init` checked the kind after the token was spent.

**Fix.** The controller refuses before the write. The guide uses `--for-router`.

**Test.** `TestRouterEnrollmentLeavesAnIdentityTokenUnused`.

**Cost.** A new field, `EnrollRequest.require_router`.

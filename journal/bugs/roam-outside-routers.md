# `Roam` ignored `WithRouters`

**Found by** a model testing the SDK, `proxy` and `host`, by reading the code. A client moved to a router that its program had excluded.

**Cause.** The chosen name was added to the named routers.

**Fix.** `Roam` refuses it with `ErrInvalidArgument`.

**Test.** `TestRoamStaysWithinNamedRouters`.

**Cost.** A program that relied on it must name that router too.

# A remembered link kept a router's only process refused

**Found by** a model reviewing the [fix for cloned routers](restart-admits-duplicate-router.md), which caused it.

**How it showed.** A replacement started before the original had stopped, and was refused. One transit router reached no controller. After the original ended, no controller admitted the replacement in the 30 s that were observed.

**Cause.** Controllers keep the last links of a live transit router that they do not hear, and took one of those as evidence that the original still ran.

**Fix.** Only the link of a connected neighbor counts.

**Test.** `TestRememberedLinkDoesNotKeepDuplicateRefused`.

**Cost.** A controller that hears neither the original nor any of its neighbors admits a duplicate, which still yields if as many others refuse it.

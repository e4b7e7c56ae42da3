# The test of the ingress's throttle no longer checked its end

**Found by** a model comparing the tests with those of v0.4.0. `TestLateOpensOfSeveralIdentitiesAndHostsThrottleListenersOnTheirRoutes` passed even if timely answers did not lower the score of the ingress.

**Cause.** Since the throttle is limited to late paths, the first timely answer exempts its own listener, which was the only one that the test checked.

**Fix.** The test also checks a listener whose last open was late. It then fails with that mutation. The product was right.

# A newly granted service was unreachable without a controller

**Found by** a model that checked a recorded load.

**How it showed.** A logged-in device was granted one more service, and 15 s later its routers lost every controller. Only its older services worked.

**Cause.** Sessions were confirmed again only after a revocation or a new token, and the device kept its token for up to 4.8 minutes.

**Fix.** An ingress has every session that is older than the view index confirmed again. If a confirmation gains a service, the ingress fetches the ticket and tells the device, which logs in again.

**Test.** `TestNewGrantWorksWithNoController`, through the ingress and the standby.

**Cost.** One confirmation of each session after a write to a service, a policy or an existing identity, and one login by each device that gains a service.
An ingress asks for about three a second, so one with 75 sessions needs 25 s. An outage of all controllers within that time still finds the grant missing.

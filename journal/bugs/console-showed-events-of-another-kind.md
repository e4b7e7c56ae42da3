# The console's page of a service listed an identity's connections

**Found by** a model testing the operator's tools, with an identity and a service that were both called `wms`.

**Cause.** The access log matches a name of any kind, as `audit` needs. The page hid the column Service, which would have shown the difference.

**Fix.** A page keeps only the events that name its object in a field of its kind.

**Cost.** If two kinds share a name, a page of 100 events may show fewer. Its link to the next page is still right.

**Test.** "a service's page omits the events of an identity with its name", in `test/browser/helpdesk.test.mjs`.

**Caused by the fix.** A reviewing model found that a router's page had lost the connections to the services that it hosts, whose events name it as `host`, and its denied API calls, which name it as `actor`.
Both fields now count for a router too, so a host's circuits show on the pages of an identity and a router that share its name. The test is "a router's page lists the connections that it hosts".

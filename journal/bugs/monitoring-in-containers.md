# Monitoring was wrong in a container

**A CPU quota.** A saturated router with a quota of half a processor reported 25%, because Go rounds `GOMAXPROCS` up to at least 2. `resources.ReadCPUCapacity` takes the least of `GOMAXPROCS`, the affinity, and the quotas
of the cgroup and its ancestors, in both versions, and reads them again every 2 s. The same router reports 100%. Write coalescing uses it too. Worker pools keep `GOMAXPROCS`, since they bound parallelism and not load.
A quota that other processes share still counts as the router's own, like a shared machine, and shows in `queue_delay_ms`.

**A target label.** With the target label `service`, Prometheus renames the metric's to `exported_service`, and `max by (service)` merged all services. New prefixed labels would have changed each line of a released interface,
and `honor_labels` is the operator's setting. So the rules and the dashboard restore each label with `label_replace`. A router with no region still takes its controller's, so the alert also requires that no controller reaches it.

**Tests.** `TestFindLeastQuota`. The last case of `alerts_test.yaml` had four wrong alerts before.

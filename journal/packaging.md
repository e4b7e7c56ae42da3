# Running the package, the units and the alerts

**Problem.** The systemd units, the alert rules and the dashboard had never run.

## Units

`systemd-analyze verify` reports nothing, and `security` rates each unit 1.5. Neither finds a path that the sandbox hides, so the deb was
also installed in Debian 12 (systemd 252) under QEMU, with one controller, one router and one host on that machine. The service answered
after SIGKILL, a restart, a CA rotation, a restore and a reboot. An invalid config file stopped its unit without a restart loop.

| Found | Fix |
|---|---|
| `audit_file` under `/var/log` stopped the controller: read-only file system | `LogsDirectory` |
| The documented restore failed, because the user `holdfast` cannot read an admin's backup | `restore -f -` |
| Removing the package left tunnel instances enabled | `preremove.sh` disables the template |
| A host had not renewed 8 s after `rotate-ca`. It learns of a rotation at its next token refresh | The manual says to wait 10 minutes |

The rpm was built and not installed. Five controllers ran without systemd, each in a network namespace: none of 544 requests failed through
a rolling restart, the loss of three controllers, a forced recovery and the return to five voters.

## Alerts and dashboard

`promtool` 2.42 accepts the rules, their tests and both nodes' metrics. Prometheus scraped `holdfast dev` every 5 s, at the default limits:

| Event | Firing when next sampled |
|---|---|
| Healthy | nothing |
| Three controllers killed | `NoQuorum` at 35 s, `ControllerDown` at 135 s, `LeaseRunningOut` at 310 s |
| Host stopped | `ServiceOffline` after 100 s |
| The last two controllers killed | `NoController` after 50 s. `NoQuorum` and `LeaseRunningOut` resolve, as their series are gone |

The other three alerts never fired. All 13 panel queries returned data. "Writes by outcome" showed 0 for the first refused write, because its
series started at 1, so the write outcomes now start at 0. "Failed requests" still misses the failures before a series' first scrape.
Grafana could not be installed, so the dashboard's layout is unverified.

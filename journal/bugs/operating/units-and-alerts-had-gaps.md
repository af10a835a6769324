# The systemd units and the alerts had gaps

**Found by** reading. All are fixed. The units are still only read, by a test and by `systemd-analyze verify`, and have never run under systemd.

| Gap | Fix | Test |
|---|---|---|
| The end of `lantern-renew.service` killed a server that a reload command had started | `KillMode=process` | `TestNoServiceStaysDownOrKillsWhatItsHooksStart` |
| The proxy stayed down after five failed starts | No service has a limit on starts | The same |
| Linux cut the socket's backlog to `somaxconn` | `deploy/sysctl.conf` | `TestTheKernelIsSetToAllowTheSocketsBacklog` |
| `LanternRefusing` missed ACME's 503 for new accounts and orders, and no rule read `lantern_config_refused` | Both have rules | `deploy/alerts_test.yml` |
| A disk with no inodes showed 99% free | The last tenth of the inodes caps the free bytes, so the alert, `doctor` and the operator's own limits all follow | `TestADiskThatRunsOutOfInodesIsFull` |

A metric of its own for inodes would have told the alert, and left an operator taking orders that it could not store.

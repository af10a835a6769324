# Three gaps in the fixes for routers and shared hosts

**Found by** an independent test of those fixes, on real processes. All three are open, and nothing was tried.

| How it showed | Cause | Test, expected to fail |
|---|---|---|
| Behind a Linux router with no route, three to five operators blamed a good site | Every probed host must be refused within 100 ms, and a router limits its errors | `TestKnownBugARouterThatLimitsItsErrorsHasSitesBlamed` |
| A host that takes 20 visits a second got up to 336, against 94 | The pace is kept for a name's whole set of addresses | `TestKnownBugAnExtraAddressEscapesAHostsPace` |
| A neighbour's challenge took up to 72 s, against 1 s | An eighth of a host's connections is kept from each account, and not from two | `TestKnownBugTwoAccountsFillAHostsConnections` |

The same test found that a worker of `0c3b93c` still takes a permissive resolver's word. The changelog's steps now include the workers.

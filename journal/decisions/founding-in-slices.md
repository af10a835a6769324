# Every new consortium begins in slices

An operator with an empty disk cannot tell a new log from one of format 1 or 2 that it has forgotten. Only the policy can tell it. One with `instant` or draft 9 did, since those releases cannot read it.
One with `instant = false` and draft 5 had the very bytes of an old policy. So its founders first agreed where slices begin, by the upgrade's pledges, and a new consortium's start rested on 3,500 lines of legacy code.

| Option | Why not |
|---|---|
| Go by the data directory | An empty disk in an upgraded consortium would found a second log |
| Go by the policy's `start` | An old release can found a consortium on any day |
| A new key in the policy file | Released verifiers, mirrors and clients refuse unknown keys, and the hash, the checker and the vectors would all change |
| Give such a policy draft 9 | Go's own clients cannot parse its certificates |

**Chosen:** `lantern policy --instant=false` writes `tally_version = 2`. The field is in every policy's hash, every released reader takes any value, and every released operator refuses all but 1. So no earlier release can have run that log.
Its rules are the same. Policies with `instant` keep version 1, and so their hashes.

The lab does likewise, except where an earlier release founds the consortium, or a made-up history of format 2 is planted. A policy that is written by hand with version 1 still starts by pledges, as those of earlier releases must.

## What that let go

Nothing. The pledges for batch 0 stay, since an earlier release may have founded a log and left it before its first close, and an operator of it may come back with an empty disk.

The legacy packages, the slicer and the operator's `revoke`, `desk`, `slicehost`, `slicedriver`, `keys` and `peer` were searched for code that exists twice or serves only old programs. The aim was 1,500 lines, and 49 went.
A search for repeated text covered all of them and `native`. About two thirds were also read.

| Candidate | Outcome |
|---|---|
| Two ways to find the first batch of slices, an entry's batch, the number of windows, and a request's repeats | Merged |
| Nine methods of the host's index that only passed a call on | Gone |
| One function for the three HTTP calls to peers | Built, and dropped: about ten lines fewer, and a cycle in the tests' imports |
| The archive told its own 404 from the first release's | Gone, with its test. A peer's certificate has its protocol's version, so no such peer is ever called |
| The wait before the data directory is marked | Stays. If three had voted on a close, only the earlier release can finish it |
| The slicer's three copiers: changes, records and endings | Stay. They share the fetcher already, and each checks its pages against something else |
| The writers of lanes and outcome lists, about 100 lines | Only tests and the lab call them. To move them would make nothing simpler |

What is left of `legacy` keeps promises: that no receipt is lost, that outcomes last a week, and that both outlive a lost disk. It can go only with the promise that formats 1 and 2 open directly.

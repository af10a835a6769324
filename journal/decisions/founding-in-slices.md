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

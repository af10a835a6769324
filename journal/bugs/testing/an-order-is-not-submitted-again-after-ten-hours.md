# In one simulated run, an order got no final answer after an outage of ten hours

**Open.** We do not know whether the fault is the product's or the simulator's.

**Found by** 5,000 new seeds at 99726834: `lantern-lab sim --seeds 70024796 --outage --amend --revoke --trace`.

**What happens.** All seven pass an order, and door 2 submits it to its core. 0.15 s later every operator stops, for ten hours, so the order expires.
After its start door 2 never submits it again, and the audit finds no final answer for it. The trace shows no entry and no answer for the order, so nothing false was said.

**Where to look.** `life.poll` in `internal/lab/slicesim`, and whether the door had synced the finalize before it stopped. If it had not, the order has only expired, and the audit is wrong to wait for the core's word.

# New disks, one at a time, lost confirmed accounts

**Found by** a model-run test of backups and disks. Each operator followed "Lost disk", and said after 3 s that it was done. Once all seven had, about 44 of 200 sampled accounts were gone, and so were deactivations.

**Cause.** `forgetful` covered only the core and the live log. Accounts are copied within a budget for each peer and period, and expired batches in the background. Nothing showed either.

**Fix.** An operator is forgetful until four peers have each given it both feeds to their ends, and its own file has passed the scrub. It also waits for every window, outline, edge and revocation list, and for the expired entries that it retains and that three operators claim to have.

**Tests.** `TestACopyThatStopsAtTheBudgetIsNotComplete` and `TestHistoryIsLackingOnlyWhileItIsToBeHad`.

**Cost.** A new disk is forgetful for longer: by the budget, about seven hours for 40 million accounts. `LanternStillForgetful` opens its ticket after three. Issuance waits for none of it.

**Left out.** Lifting the budget, or making recovery wait for the copy. Liars can pad a feed for ever. Asking each second until the copy ends was tried, and swamped a slow door: `TestBurstAtADoorThatHardlyReadsLosesNoOwner` lost 274 of 500.

# An operator that upgraded after a close in the pause stopped serving its log

**Found by** a model-run test of upgrades. `/v1/view` was 503, though all seven had the same windows.

**Cause.** With a batch overdue, it wanted a quorum's word that its log was current, and only upgraded peers could give that.

**Fix.** A peer that gives no word is asked for its newest window at its public port.

**Tests.** `TestThoseThatHaveNotUpgradedShowThatALogIsCurrent`.

**Cost.** A peer that is down can take two seconds longer to be asked again.

# A rolling restart left a mass-revoked certificate valid

**Found by** a review of the workers, and shown on real processes by an independent test of the log. A request's second entry outlasted the decision for good.

**Cause.** Only a fresh yes to a decision told an operator to look for such entries, and it kept that in memory.

**Fix.** It looks at every start and after every window, whenever any entry is revoked.

**Tests.** `TestWhatADecisionLeavesOverIsRevoked`, whose judge is never asked about the decision.

**Cost.** Once a period, each operator reads the front of each live batch's outcomes.

**Not taken.** Sweeping for two windows after a start. Those can be over before the overdue batches are.

# After `lifetime` was raised, a returning operator could not catch up

**Found by** two model-run tests, of the core and of the runbooks. An operator was away for 20 batches, during which an amendment raised `lifetime` from 3 to 16.
It leapt, and then stayed `recovering`. As the fifth operator it left the log stopped for good.

**Cause.** The horizon went by the longest lifetime of any policy, so it jumped back when the amendment became known. The operator landed in a batch that its peers had pruned under the old lifetime.

**Fix.** Each batch counts by its own lifetime, as its requests do. That horizon never moves back. `tally.FirstKept` had this rule already.

**Tests.** `TestABareQuorumGoesOnAfterTheLifetimeIsRaised`, for an operator that leaps and for one that used to try a replay.

**Cost.** None. After `lifetime` is lowered, the index of requests now shrinks to match.

# After a batch that was over ten minutes late, updaters accepted a revoked certificate for five more minutes

**Found by** an independent test of relying parties, with three operators paused across a close.

**Cause.** An updater asked only every twelfth of a period once a batch was that late. **Fix.** It keeps asking every 15 to 30 s.

**Test.** `TestALateBatchIsFetchedWithinHalfAMinute`. **Cost.** In an outage, each relying party makes about 160 conditional calls an hour, and not 12.

# After a late batch, an updater accepted a revoked certificate for five more minutes

**Found by** an independent test of the client libraries, with a batch published five minutes after its close.

**Cause.** While a window was overdue, each pause was as long as the time since the close.

**Fix.** For the first sixth of a period, which is the ten minutes that a batch may take, the pause stays at 15 to 30 s.

**Test.** `TestALateBatchIsFetchedWithinHalfAMinute`. **Cost.** About 27 conditional calls from each client for a batch that is ten minutes late, in place of about 7.

**Not taken.** A held poll: every browser would keep a connection open.

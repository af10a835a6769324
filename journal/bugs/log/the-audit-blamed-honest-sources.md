# The audit blamed honest sources in three ways

**Found by** a model-run test of mirrors and readers. A mirror was `wrong` behind a cache that ignores the query. All were `stale` after two operators stopped in successive batches, and for a certificate whose batch was overdue.

**Cause.** An update did not say which view it was for. An update's signers were counted without the view that it added to. And the clock alone said that a batch was published.

**Fix.** An update names its `have` in `Content-Location`, and a reader that gets another's fetches the view. The audit counts the signers of both. It gives no verdict on a certificate whose window no reference has, unless none answers and the batch is ten minutes late.

**Tests.** `TestACacheThatGivesAllOneUpdateConvictsNobody`, `TestTwoOperatorsThatStopInTurnMakeNobodyStale` and `TestNobodyIsBlamedForABatchThatIsOverdue`.

**Cost.** One header.

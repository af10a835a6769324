# A full batch was called healthy

**Found by** an old bug's script. 240 of 300 requests waited at the batch's `capacity`, while no alert fired and `lantern status` said "Healthy".

**Cause.** Nothing reported the capacity.

**Fix.** Health has `batch_full`. `lantern status` and the page go by three operators' word for it, and `LanternBatchFull` fires. It is no fault of an operator's, or a balancer would drop all seven.

**Tests.** `TestReports`, `TestAFullBatchIsInTheHeadline`, `deploy/alerts_test.yml`.

**Cost.** None.

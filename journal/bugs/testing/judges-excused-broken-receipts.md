# The lab and the checker passed runs that broke receipts

**Found by** a review of how the tests had changed. One good request in 10,000 could be lost for any cause, a rejection after its receipt included: 25 in a batch of 250,000.
A good request that was still pending when a run stopped, or whose ACME client exited after its receipt, counted only towards the same share.
The checker also excused a worker that lacked a batch, from its core's first fault of any kind to the end of the run.

**Cause.** One bound, `failed`, served both for service that was refused and for promises that were broken.

**Fix.** `P4/good-rejected` has no bound, in either judge. No scenario has faults that would excuse it. `P4/unsettled` holds every good request, and the excuse for workers is gone.
A bad request may still be left in a run with `stop_after`, since it can rightly need its second batch. `ci/acme-hour` runs on until those are settled too.

**Tests.** `TestNoBoundExcusesABrokenReceipt`, `TestOnlyABadRequestMayBeRejectedOrLeftAfterItsReceipt`, `TestWorkers`.

**Cost.** `ci/acme-hour` can take one more period, 40 s.

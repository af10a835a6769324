# The lab excused stock clients that a door should have carried

**Found by** a review of how the tests had changed. Any failure at a door was excused from the start of any event there until 30 s after it, an orderly restart included.
So a run that lost nothing did not show that stock clients survive a restart, a short pause or a short partition.

**Cause.** The lab closed an operator's port at a restart, which `deploy/lantern.socket` does not. The excuse for that was applied to every event.

**Fix.** The lab keeps the port open. A crash excuses only a client that had a call with no answer, or whose nonce it voided, and a short pause or partition excuses none.

**What it found.** One client of 2,400 in `ci/bare-quorum` lost [a call that crossed the stop](../doors/stop-cuts-a-call-on-its-way.md). A restart excuses none.

**Tests.** `TestOnlyAFaultThatNoDoorCanHideMovesAStockClient`; `ci/bare-quorum`, `ci/last-call`, `ci/all-at-once` and `ci/worker-faults`.

**Cost.** None.

# `Watch` reported a fault after its context had ended

**Found by** CI, under the race detector. `TestAGoServerLeavesACertificateBeforeItsPlannedRevocation` panicked once, with a report after the test was over.

**Cause.** A look that had begun went on, and met the test's folder as it was being removed.

**Fix.** Nothing is reported once the context has ended. Every test's context ends before its folders go, so that covers the others too.

**Tests.** `TestNothingIsReportedOnceAWatchHasEnded`.

**Cost.** None.

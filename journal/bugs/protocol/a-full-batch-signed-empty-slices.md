# A full batch had an empty slice signed each second

**Found by** a model-run test of the alerts: 1,061 slices for 50 entries, with no client left.

**Cause.** A request that found the batch full was packed and sealed again every few seconds, and each seal needs a slice.

**Fix.** One that has had a seal now waits for the next batch. Revocations do not.

**Test.** `TestARequestThatFindsItsBatchFullWaitsForTheNext`.

**Cost.** None is known.

# The three operators that kept the whole log lost it by changing disks in turn

**Found by** a model-run test of the runbook. Each new disk was no longer forgetful while its two sources answered 429 for expired batches.

**Cause.** Missing entries counted only if three operators claimed them. That bar keeps two liars from making pruned entries look missing to readers, and was used for this too.

**Fix.** An operator is forgetful while any other claims entries that it is to keep, and lacks.

**Test.** `TestHistoryIsLackingWhileEvenOneOperatorClaimsIt`.

**Cost.** If every honest peer has pruned a batch, one liar can hold `lantern_forgetful` at 1 on a new disk that is set to keep it. Issuance does not rest on that, and `retain_batches` ends it.

# Large forks hid the evidence against a liar

**Found by** an independent test with a lying operator, on real processes.

**How it showed.** Three proofs of forks with full records made `/v1/evidence` 18 MB. Clients read 16 MiB, so `lantern status` named no liar, and said that six honest operators showed no proof.

**Cause.** The store bounded the number of proofs and not their size, and the survey dropped the error.

**Fix.** An answer has at most 11 MiB of proofs, and first the smallest against each operator. Its shape is the same. `lantern status` says when it could not fetch them.

**Test.** `TestLargeProofsHideNoLiar`. **Cost:** further large proofs are only in `evidence/`.

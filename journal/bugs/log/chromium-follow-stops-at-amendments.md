# `heads --chromium --follow` asked only the founders for batches

**Found by** an independent test of the relying party's tools. After all seven seats had changed hands, the profile stayed at batch 20 and lacked a revoked key.

**Cause.** The reader of batches had an updater of its own, which nothing refreshed. **Fix.** It takes in each view that it is asked to read.

**Test.** `TestBatchesAreReadFromTheOperatorsOfTheViewGiven`. **Cost.** One more check of a view's signatures for each reading. Nothing else was tried.

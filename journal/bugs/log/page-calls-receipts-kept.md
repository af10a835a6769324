# The page said that receipts were kept while they were being rejected

**Found by** an independent test of the status page, with three resolvers failing.

**Cause.** The banner assumed that no batch closes when issuance has stopped. **Fix.** If five operators still run, it says that batches may close and reject them.

**Test.** `TestReceiptsAreNotCalledSafeWhileBatchesRejectThem`. **Cost.** None. Nothing else was tried.

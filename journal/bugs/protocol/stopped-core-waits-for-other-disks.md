# A core that had stopped reopened only once the evidence could be written

**Found by** [a review](../../reviews/review-of-the-switch.md), by reading, and reproduced on seven hosts in one process.

**Cause.** A life of the core ends only when its tasks have, and one that has said yes to an order waits for its observations to be synced.

**Fix.** That wait ends with the life. Its yeses go nowhere, and the next life can vote and sign.

**Tests.** `TestAStoppedCoreDoesNotWaitForAnotherStoresDisk`.

**Cost.** A goroutine for each sync.

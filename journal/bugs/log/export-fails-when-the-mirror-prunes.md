# `lantern export` reported damage when the mirror pruned meanwhile

**Found by** an independent test of exports: up to 10 of 10 runs failed.

**Cause.** A snapshot lists the batches once, and took a file that had gone for damage. **Fix.** It looks for the outline first, and then holds the batch as pruned.

**Test.** `TestPruningNeedsNoSpaceAndIsNoDamageToASnapshot`. **Cost.** None. Nothing else was tried.

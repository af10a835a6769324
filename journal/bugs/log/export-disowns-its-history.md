# An export disowned the entries that its mirror had pruned

**Found by** an independent test of the operator's tools. All other sources had pruned a batch, the export had it, and a new mirror never asked for it.

**Cause.** The export's tip was the store's, though an export deletes nothing.

**Fix.** Its `older_kept` reaches back to the oldest batch whose last tile is in the folder. `retained_from` stays, since the export may have gaps.

**Test.** `TestTipOwnsUpToEntriesThatTheStoreHasPruned`.

**Cost.** One look at a file for each batch from before the export began. Mirrors of earlier releases do not read `older_kept`.

# Each empty batch in pruned history cost `watch --follow` another hour

**Found by** an independent test of the operator's tools. With one operator down and three empty batches among the pruned ones, `--from 0` waited 60 rounds four times before its first entry.

**Cause.** An empty batch has no bundle to prune, so any source has it. Searching it [started the counts again](watch-skips-at-one-failure.md).

**Fix.** An expired batch that is empty leaves the counts alone.

**Test.** `TestEmptyBatchesAmongPrunedOnesCostNoNewWait`.

**Cost.** None. Each such batch still takes one round, which is up to a minute.

**Not taken.** Calling an empty batch pruned would make the binary search in `firstKept` skip batches that are kept.

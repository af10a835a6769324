# After an upgrade in batch 0, an emptied operator called a receipt unknown

**Found by** a review of the upgrade.

**Cause.** An operator looked for held requests only if it had an earlier release's files, or slices began after batch 0. The public log of an upgrade in batch 0 is that of a founding.

**Fix.** An operator's word on slice 0 says whether it keeps held requests. One that has yet to learn slice 0 believes any peer that says so, and does not begin on the log alone until it has heard
a quorum. A liar can only make it ask for empty lists.

Always asking for the lists was the other option. Every new consortium would then have said `tryLater` for a moment after each start in its first two batches.

**Test.** `TestAnEmptiedOperatorAdoptsThoughSlicesBeganInBatchZero`.

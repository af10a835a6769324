# A fork within the open batch went unseen

**Found by** a model-run test of clients. All operators went back to copies of their disks, and issued another entry at the same index. A mirror dropped the signed entry and stayed healthy, and `watch --state` never listed the new one. `export` overwrote its folder from the other side of a fork.

**Cause.** Only windows were compared, and only by a store.

**Fix.** Before a mirror replaces its open batch, it checks that the closed one has the same root at that size. Otherwise it keeps the slice in `forks/`, and its entries. A watch keeps a hash of what it has searched, fails if that changes, and searches the batch again at its next run. An export compares its newest window with the store's.

**Tests.** `TestABatchThatClosesWithOtherEntriesIsAFork`, `TestEntriesThatReplaceSearchedOnesAreAFork` and `TestAnExportIsNotOverwrittenFromAFork`.

**Cost.** A mirror that cannot close a batch in place reads one bundle twice.

# Going back to `e9294e5` lost a flooded batch's outcomes

**Found by** an independent test of the runbooks. After a batch with 42,000 failed requests, all seven went back, and none could answer for its good requests.

**Cause.** Such a list leaves requests out. That release takes it for damaged, deletes it, and finds no whole copy at any peer.

**Fix.** `lantern downgrade` refuses while the archive has such a list, and names the batches.

**Tests.** `TestAListThatLeavesRequestsOutBarsTheWayBack`.

**Cost.** There is no way back to that release for the 14 days for which such a list is kept.

**Not possible.** Rewriting the list: no operator has what it leaves out.

## Going back without `downgrade`

That release cannot be made to refuse the directory: a higher version would shut out `0c3b93c` too, for 14 days after any liar's flood.
So a flooded list has a second name, `N.spare`, which earlier releases pass over. If the first is deleted on their `doctor`'s advice, the next upgrade puts it back, unless it is truly damaged.
It is a hard link, and takes no room. `TestAFloodedListOutlivesItsDeletionByAnEarlierRelease` is the test.

While it runs `e9294e5`, an operator still answers `tryLater` for that batch. A list that an earlier release stored has no spare.

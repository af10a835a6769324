# No search worked between the first close and its window

**Found by** a model's reading for the one failure of `TestAStolenSiteHasAKeyWithNoRecordOfItsRequestRevoked`. That drill searches the log about a second before its first close.

**Cause.** With no window, a search read the open batch only until the first close. Until that window was published, `revoke --compromised`, `stolen`, `rebuild` and `watch` failed.

**Fix.** It reads the open batch until that window is overdue, as it does for every later one.

**Test.** `TestAKeyIsFoundBetweenTheFirstCloseAndItsWindow`. The drill now keeps the command's output.

The drill itself passed 80 times of 80 before the fix, with two clusters on one core. So this is a way for it to fail, and is not known to be the one that was seen.

**Cost.** None.

**Tried again,** after the search began to go by a signed slice: the drill passed 13 times of 13, on three cores. A reading of its path found no further cause. The one failure stays unexplained.

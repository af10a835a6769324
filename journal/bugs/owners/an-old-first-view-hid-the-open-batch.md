# `watch` skipped the open batch, and exited with 0

**Found by** a model-run test that restarted all operators while watches began, in a log's first ten minutes: 9 of 40 said "0 entries".

**Cause.** The first view was old, or missing. The search read the wrong batch as the open one, then saw the true window, and took that for a close during the search. After such a close the new batch has only what came since, so it was left out. `rebuild` and the search for a stolen key's certificates shared that.

**Fix.** If the newer window's batch closed before the search began, the batch after it is searched too. The time is fixed once, so the repeats end.

**Test.** `TestAnOldFirstViewHidesNoOpenBatch` failed for a watch and for a key. The finder's script then had no wrong answer in 40.

**A slow clock** could still miss the entries of as many seconds. That is fixed: a signed slice of a later batch now has the search repeated until it has reached that batch. The test's second case failed before. The clock stays as a second sign, for a source that is behind in its slices too.

**Cost.** One more batch is read, if the first view was old.

# `watch --follow` skipped expired batches that a source had

**Found by** a review of the fix for a watch that stopped at a pruned batch. If one source said "pruned" while an archive was briefly down, all expired batches were left out.

**Cause.** One source's word counted for all, and for every later batch.

**Fix.** A batch is given up once every source has pruned it, or after 60 rounds. A binary search then finds the first that may be had.

**Test.** `TestAWatchSkipsOnlyWhatNoSourceHas`.

**Cost.** While a source stays down, the live batches wait up to an hour. Waiting without end would bring back the first bug.

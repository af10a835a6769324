# `watch --follow` stopped for good at a pruned batch

**Found by** an independent test of the monitor. With `--from 0` at a pruning mirror it warned for ever, and missed a stranger's certificate.

**Cause.** Every error was taken to pass. **Fix.** If an expired batch is pruned, it says which batches it leaves out, and goes on from the oldest that a source has.

**Test.** `TestAWatchThatFollowsGoesOnPastPrunedBatches`. **Cost.** See [what it may skip](watch-skips-what-an-archive-has.md).

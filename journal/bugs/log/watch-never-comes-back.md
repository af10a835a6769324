# `watch --follow` skipped for good the batches that a mirror was still copying

**Found by** reading, in an independent test of the operator's tools.

**Cause.** An export says 404 for a pruned batch, and a mirror that is copying its history says 503, or 410. After an hour the watch took any of these as final, for every expired batch that gave it.

**Fix.** No answer is final. The watch still goes on, so that live batches do not wait, but it keeps the numbers that it skipped. Once a period it asks for them in turn, newest first, until 256 have failed or a quarter of the period has passed.

**Test.** `TestAWatchComesBackForWhatItSkipped`, with each of the three answers.

**Cost.** Up to 256 failed reads at each source in a period. Such batches are reported out of order. The numbers are in memory, so after a restart it takes `--from` the batch in the warning.

**The fix made new batches late.** An independent test of it saw them reported 0.4 periods after their close, and not 0.08: the watch woke at the close, and tried the skipped ones first.
It now leaves those for the first quarter of a period in which a batch is due (`TestSkippedBatchesWaitForOneThatHasJustClosed`).

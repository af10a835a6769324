# `doctor` passed a disk that lacked live files

**Found by** an independent test of the operator's tools, which deleted a batch, a window, a revocation list and an outcome list in turn.

**Cause.** It read only the files that were there.

**Fix.** It warns of live batches that lack any of those. That is no failure, since a new or rebuilt operator lacks them too.

**Test.** `TestAbsentFilesAreFound`. **Cost.** The log's folder is listed twice. The loss of the newest window, or of its outcomes, does not show.

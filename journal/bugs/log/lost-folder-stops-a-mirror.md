# A running mirror that lost a folder stored nothing until it was restarted

**Found by** an independent test of mirrors, which removed `batches/`. The mirror downloaded the log 12 times in 40 s, and kept none of it.

**Cause.** Only `incoming/` was made again. **Fix.** A write that finds a folder missing prepares the store as a start does.

**Test.** `TestAnyFolderMayBeClearedAway`. **Cost.** None. Nothing else was tried.

# A disk that was away for a moment cost a mirror all its history

**Found by** an independent test of the operator's tools. The volume was away while the routine check passed, and came back intact. Within 30 s none of 8 expired batches was left.

**Cause.** Each file counted as missing. No source had the entries, so the follower kept the outline in their place, and that deleted the batch's file unread.

**Fix.** Keeping an outline deletes the file only if the entries are not wanted. A file that has turned up becomes the unfinished copy, and is checked by hash and
[installed again](passing-read-error-erases-a-batch.md).

**Test.** `TestABatchThatWasAwayIsTakenBack`.

**Cost.** After a long absence the batches come back over as much as an hour, or at once with a restart.

# A mirror that was paused answered from the reports of before its pause

**Found by** an independent test of the status page: "Valid", with a fresh time, three batches behind.

**Cause.** Reports were dated when the asking ended. **Fix.** They vouch for the server only for 7 s from when the asking began.

**Test.** `TestReportsFromBeforeAPauseVouchForNothing`. **Cost.** None. Nothing else was tried.

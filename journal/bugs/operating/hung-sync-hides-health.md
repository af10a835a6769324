# A sync that hung took `/v1/health` and `/metrics` with it

**Found by** reading, in an independent test of the operator's tools. A drill showed that the call never returned.

**Cause.** Health asks the loop, which waits for its syncs, and every caller waited behind that one question.

**Fix.** The question has its own goroutine. Once it is ten seconds old, callers get the last health at once, with `disk or processor` as failing.

**Test.** The drill `TestAnOperatorWhoseDiskHangsSaysSo`.

**Cost.** Calls in those ten seconds still wait, and the other fields are old while it lasts.

**Not taken.** A shorter wait: an operator that is only busy would be called failing.

# With a full disk, a poll of another door's order got no answer

**Found by** an independent test of ACME.

**Cause.** No question leaves while a write fails, and the wait for the answers had no bound.

**Fix.** Such a poll gets 503 at once, and any search ends after 11 s.

**Tests.** `TestPollOfAnUnknownOrderIsAnsweredWhileTheDiskFails`.

**Cost.** None.

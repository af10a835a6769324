# A search listed an expired entry with no mark

**Found by** an independent test of the status page, during an outage that outlasted a certificate.

**Cause.** Whatever the newest window listed counted as live. **Fix.** An entry past its end is marked.

**Test.** `TestAnExpiredEntryIsMarkedWhileTheLogStands`. **Cost.** None. Nothing else was tried.

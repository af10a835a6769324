# A read that failed for want of memory destroyed a sound `accounts.db`

**Found by** an independent test of storage. Three seconds of ENOMEM set the store aside 140 times, each empty one over the last.

**Cause.** The read's error was ignored, and the zeros that it left were compared.

**Fix.** Only the file's end or an I/O error is damage. Any other error is returned, and the scrub tries again. The first file to be set aside is never replaced.

**Tests.** `TestAReadThatFailsIsNoDamage`, `TestTheFirstDamagedFileIsKept`. **Cost.** None. Nothing else was tried.

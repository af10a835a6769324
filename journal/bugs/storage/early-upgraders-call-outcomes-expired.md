# The first operators to leave format 1 called fresh outcomes expired

**Found by** an independent test of upgrades, on real processes.

**How it showed.** Two operators switched, and the other five published a batch before they did. The two later answered `expired` for its requests, while the five gave their certificates.

**Cause.** The first release answers a peer's call for an outcome list with 404, since it has no such path. The archive took four of those to mean that nobody can make the list, and gave up.

**Fix.** Only an archive's own 404 counts. That has no text, in every release that keeps archives.

**Not taken.** To answer `tryLater` whenever a lost list is asked for again would never give a slow client a final answer.

**Test.** None any more: operators no longer call peers of another release, so the fix and its test are gone. **Cost.** Outcomes that the first release had dropped are `tryLater`, and not `expired`, until five operators have switched.

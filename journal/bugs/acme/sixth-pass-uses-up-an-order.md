# Waiting for a sixth pass let an order expire

**Found by** `ci/hard-day`, which lost one good order of ten names in one run: dehydrated was told at finalize that it had expired.

**Cause.** With one operator down and one slow, each name waited at least 10 s for the slow one, up to the order's last call. A client that takes
its names one by one then had a quarter of a period for all that were left, however many. In that scenario an order made just before a close had under a second to spare.

**Fix.** The last call comes earlier by the time that the names to come will need, judged by the present one.

**Test.** `TestWaitingForASixthLeavesTimeForTheNamesToCome`. Without the fix, its order is ready 36 s after it has expired.

**Cost.** A long order that is short of time does without its sixth passer sooner.

**Not taken.** Scaling the 10 s with the period. At short periods that would give up on operators that are only busy.

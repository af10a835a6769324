# An operator's return after a long outage got good requests rejected

**Found by** an independent test of the core, on real processes.

**How it showed.** After nine hours five operators returned, and rightly waited for the other two. When those started, 15 s later, all 20 requests with receipts were rejected.

**Cause.** The two said their old yeses again, with the old dates. Their peers counted those until the next look at the dates, found five, and reported. The tally then ignored them.

**Fix.** Each look gives the pool its horizon, and a peer's yes that is older is never counted. The quicker looks of [the earlier fix](old-yes-hides-a-no.md) are deleted.

**Tests.** `TestTheOldYesesOfOperatorsThatReturnLateEndNoWait`, a new plan of the simulator, and `TestAnOldYesThatComesLateIsNeverCounted`.

**Cost.** None.

**Not taken.** Skipping old records only in the last count before a report. An old yes that the last list carries over would still have counted there.

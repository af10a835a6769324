# A false start after an outage spent the patience of the real return

**Found by** an independent test of [the budget that outlasts a restart](restart-refills-the-budget.md). After nine hours, five operators came back for 110 s and went down again.
An hour later they did not wait for the last two, and all 20 acknowledged requests were rejected.

**Cause.** Only a batch that was on time refilled the budget.

**Fix.** So do ten minutes in which the close has not waited. The note on the disk has a date for that.

**Test.** `TestALongOutageRefillsTheBudget`.

**Cost.** A quorum that is lost for over ten minutes at a time, and returns for less than its budget, publishes nothing while a request needs an absent operator. Nothing else was tried.

## A short second outage

An outage of under ten minutes refilled nothing, so those who returned first did not wait for the others.

**Fix.** A lost quorum or a restart of over ten seconds gives the absent another `patience`, out of what is left of the budget. The budget itself is not refilled, so a flapping link still cannot hold a close.

**Test.** `TestASecondOutageGetsItsOwnPatience`. It replaces a known-bug test that demanded a refill of the budget, and measures how long the report waits instead.

**Cost.** Repeated outages of over ten seconds can stretch the wait for an absent operator from two minutes to the budget's eight.

**What no rule can give.** The fifth short outage in a row, each after a whole `patience` of waiting, gets none. Five operators have by then been reachable for eight of the ten minutes in which the batch is due.

**Not taken.** Refunding part of each outage's length: a link that is mostly down would hold the close for good.

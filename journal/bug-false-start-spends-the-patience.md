# A false start after an outage spent the patience of the real return

**Found by** an independent test of [the budget that outlasts a restart](bug-restart-refills-the-budget.md). After nine hours, five operators came back for 110 s and went down again.
An hour later they did not wait for the last two, and all 20 acknowledged requests were rejected.

**Cause.** Only a batch that was on time refilled the budget.

**Fix.** So do ten minutes in which the close has not waited. The note on the disk has a date for that.

**Test.** `TestALongOutageRefillsTheBudget`.

**Cost.** A quorum that is lost for over ten minutes at a time, and returns for less than its budget, publishes nothing while a request needs an absent operator. Nothing else was tried.

**Still open.** A second outage of under ten minutes refills nothing, or a flapping link could hold a close again. `TestKnownBugAShortSecondOutageGetsNoPatience` is expected to fail.

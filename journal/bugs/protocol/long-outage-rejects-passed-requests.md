# An outage of over eight hours rejected requests that all seven had passed

**Found by** an independent test of storage and clocks: 10 of 10, with "4 gave no verdict in time".

**Cause.** The survivors had reported, so their renewed yeses went to the next batch's lane. The late reports made the cut new, and the old yeses did not count.

**Fix.** [No report without a quorum](../../superseded/one-budget-for-a-close.md), and no renewal either, since days of them would fill the lane.

**What failed.** That alone passed the simulator, and on real processes still rejected all ten. The pace of looking at the dates went by the monotonic clock, which stands still while a machine is suspended
or its clock is stepped. It goes by the wall clock. Go has no way to make such a time in a test, so only real processes show this part.

**Tests.** `lantern-lab sim --outage`, `TestNoReportOrRenewalWithoutAQuorumAtWork`.

**Cost.** The survivors check CAA when the others return, and not before.

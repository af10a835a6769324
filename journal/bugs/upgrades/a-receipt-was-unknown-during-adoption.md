# A request that had a receipt was called unknown

**Found by** checking the promises, before the upgrade was released.

**Cause.** An operator that had missed a request, or lost its disk, answered before it had read its peers' lists of what they held.

**Fix.** For a request that is old enough to have been held, it says "try later" until all but two peers' lists are read. It also does so for one that any peer lists, until all are read or the last chance has passed, since two of those heard may lie.

**Tests.** `TestAHeldRequestIsNotUnknownWhileThePeersListsAreOnTheirWay` and `TestALiarsListDoesNotMakeAReceiptUnknown`. Both failed before.

# Newcomers were not asked for an order that passed before they came

**Found by** a review, by reading. An order that needed the leavers' passes then got `orderNotReady`.

**Cause.** A door asked only those that had missed a name as members.

**Fix.** It asks every newcomer that has no pass, once that is in force.

**Tests.** `TestNewcomersAreAskedForAnOrderThatPassedBeforeTheyCame`.

**Cost.** After a handover, the sites of open orders get a visit from each newcomer.

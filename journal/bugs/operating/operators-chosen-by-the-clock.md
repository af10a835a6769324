# Commands chose the operators in force by the clock

**Found by** a reading of the causes of the runbooks' bugs. While the old policy's last batch was overdue, `status` left out an operator that it needed, `vkeys` gave keys that had signed no checkpoint, and the status page called the amendment in force.

**Cause.** Each took the policy of the open batch.

**Fix.** `status`, `audit` and the status page take that of the first unpublished batch, and `vkeys` that of the newest window.

**Tests.** `TestTheOperatorsAreThoseOfTheFirstUnpublishedBatch`, `TestOldKeysAreKeptUntilAWindowFollowsThem`, `TestThroughAnAmendment`.

**Cost.** After an amendment, these commands fetch one more view. In a handover `status` asks both sets of operators.

**Left as it is.** The owners' client. A request names the open batch, and the operators judge it and its approvals by that batch's policy.

# Slow signing used up a notice's wait

**Found by** an independent test of the operator's tools. The signatures took 30 periods, and "Revoke no sooner than" still counted from the draft.

**Cause.** The time came from the notice alone, and no owner renews before it is submitted.

**Fix.** `revoke submit` prints the time, later by as much as the notice is past its last renewal. The runbook waits for that one.

**Tests.** `TestANoticeLeavesTimeForEveryTimer`.

**Cost.** None.

**Not taken.** Refusing a late notice, which would need five new signatures in an incident.

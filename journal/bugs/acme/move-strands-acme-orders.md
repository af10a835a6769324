# Moving an operator lost the last hour's ACME orders at its door

**Found by** an independent test of the runbooks. certbot ordered at the old URL, got a link to its certificate at the new one, where nothing ran yet, and exited.

**Cause.** Links were built from the policy in force, which changes just as that batch's owners collect.

**Fix.** Links lead to the URL that the call was signed for. The runbook leaves the old URL working while its orders are collected.

**Tests.** `TestOrderIsCollectedWhereItWasMadeAfterAMove`.

**Cost.** None.

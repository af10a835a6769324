# After a lost quorum, certificates were issued on CAA checks of any age

**Found by** an independent test of storage and clocks. Three operators were down for 48 hours. Then 10 of 10 sites got certificates, though their CAA records had come to forbid it.

**Cause.** The four survivors reported at the close. A cut's time is the median of its reports' clocks, so it stayed there.

**Fix.** [No report without a quorum](../../superseded/one-budget-for-a-close.md).

**Tests.** `lantern-lab sim --outage`, whose auditor measures a check's age at publication. It used to measure from the first report, and so was blind to this. Also `TestNoReportOrRenewalWithoutAQuorumAtWork`.

**Cost.** None. An outage that begins between the reports and the signatures still has this effect.

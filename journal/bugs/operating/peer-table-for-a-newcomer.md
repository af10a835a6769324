# A `[[peer]]` table for a member that joined by amendment stopped the start

**Found by** an independent test of the runbooks. Each founder that followed "Lost quorum" for a newcomer's new address exited.

**Cause.** The table was checked against the policy file, before the log's amendments were read.

**Fix.** The operator and `doctor` check it against the newest policy.

**Tests.** `TestAPeerTableMayNameANewcomerThatOnlyTheLogHas`.

**Cost.** `lantern init` does not check the table.

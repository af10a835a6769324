# In a handover, accounts could not change while certificates were issued

**Found by** a model, as [what an earlier fix left](../operating/handover-called-an-outage.md). With two seats changing, the newcomers not started and one other operator down, key changes, deactivations and new accounts got 503.

**Cause.** A change needed five of both policies, so that the next policy's quorums would meet it.

**Fix.** Five of the policy in force are enough until its last batch is due. A newcomer was always forgetful until it had copied the accounts, which is what protects changes from before the amendment.
That copy now counts only if it was asked for once the newcomer was in force.

**Tests.** `TestAccountsChangeInAHandoverWithoutTheNewcomers`, `TestANewcomersCopyIsCompleteOnlyOnceItIsInForce`.

**Cost.** A newcomer is forgetful for up to a minute longer. While that last batch is overdue both quorums are still needed, and a door judges that by its clock.

# A decision that was dated back counted retired keys

**Found by** a model's reading of the threat model.

**Cause.** Approvals were verified under the policy of the request's own batch, which they do not sign.

**Fix.** An endorser verifies them under its parcel's policy too, unless an earlier release gave a receipt. Its no is not final, so `Enact` sends the decision again with five approvals that are in force.

**Tests.** `TestADecisionThatIsDatedBackCountsNoRetiredKey`.

**Cost.** A decision that is under way at the very close which retires one of its five approvers waits until its request expires.

# No notice could be given in a handover

**Found by** an independent test of the operator's tools. Six of the seven operators in force signed, and all refused it.

**Cause.** Operators, and `revoke sign` with the fetched policy file, went by the amendment that was still on its way.

**Fix.** Until the old policy's last window is published, an operator takes its quorum too. The commands go by the policy of the open batch, as operators do for a revocation.

**Tests.** `TestANoticeOutlivesItsSigners`.

**Cost.** A newcomer cannot sign a decision before its first batch opens.

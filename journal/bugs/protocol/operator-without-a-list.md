# An operator that lacked an old revocation list was healthy, and said yes to nothing

**Found by** an independent test of leads. A rebuilt operator could reach its peers' peer ports, but not their URLs. With two others down, 20 of 20 good requests were rejected after their receipts.

**Cause.** Every yes to a key waits for all old lists. Neither admission nor health knew of that.

**Fix.** While one is missing, the operator tells of no room, holds only revocations, and tells doors not to count on its passes. Its health says that its `copy of the log` is failing, and where the lists come from.

**Tests.** `TestAnOperatorHoldsOnlyWhatItCanApprove`, `TestTheNodeIsToldWhyNoYesCanFollow`.

**Cost.** A rebuilt operator is not healthy until it has every list.

**Not taken.** Fetching lists over the peer port too. It would be a second way to copy the log.

# `revoke show` counted other certificates as renewals

**Found by** following the runbook: 99 of 101 sites were "renewed" before any had acted.

**Cause.** A site was a set of names, and any later entry for them counted, whoever had ordered it and whenever.

**Fix.** A site is one account key's set of names, and a renewal counts from the notice's start. For a revocation that is the operator's stored notice, if the two overlap.
A newer certificate from before the notice may be an ordinary renewal or another server's, so those sites are listed apart. So are entries whose requests the operator lacks.

**Limits.** Slices' times are kept for a few batches. After that the whole batch of the notice's start counts. Leaving that batch out would miss half the renewals of a one-hour notice for good.
An account that changes its key meanwhile counts as not renewed.

**Tests.** `TestOnlyTheSameAccountRenewsAndOnlyAfterTheNotice`, `TestASiteOfAnUnknownAccountIsNotCalledRenewed`.

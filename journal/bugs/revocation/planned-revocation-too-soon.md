# A mass revocation by the runbook took down sites that had renewed

**Found by** an independent test of the owner's tools. Eight of eight sites had renewed, and all still served the old certificate when it was revoked.

**Cause.** The notice's wait of 26 periods covered getting a certificate, and not serving it.

**Fix.** The wait is 59: 26, 25 until the certificate is served, and two timer gaps of 4. A site that renewed late leaves the old certificate 8 periods before that time.

**Test.** `TestANoticeLeavesTimeForEveryTimer`, `TestLeavesACertificateBeforeItsPlannedRevocation`.

**Cost.** A planned revocation comes 33 hours later.

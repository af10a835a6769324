# Renewal information missed a revocation that was on its way

**Found by** an independent test of ACME. After a restart, and for another certificate of a compromised key, clients were sent away for six periods.

**Cause.** What was pending was noted only when a verdict was asked for, and only by index.

**Fix.** Keys are noted too, and a start reads the revocations in the node's parcels.

**Tests.** `TestEveryCertificateOfAKeyThatIsToBeListedIsPending`; the drill `TestDoorKeepsItsWordAcrossARestart`.

**Cost.** While a key is pending, each call for renewal information reads its entry.

# Through ACME, a newer certificate let its account revoke for 6 batches, not 24

**Found by** an independent test of ACME.

**Cause.** The door looked for that certificate only among the account's orders, which it had cleared.

**Fix.** It also searches the last 24 batches, through the index of names. That works at any front door.

**Tests.** `TestAWarrantShowsRecentControlOfAllNames`, `TestCertificateWhoseOrderIsGoneStillLetsItsAccountRevoke`.

**Cost.** Up to four bundles of each batch are read, for a call that counts against its source's searches. An operator with no index of names still has only its orders.

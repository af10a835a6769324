# A notice missed a request's later entry

**Found by** an independent test of the log. The owner was never asked to renew, was counted as renewed, and was then revoked.

**Cause.** A notice names the entries that exist at its draft, and a stranded request is entered again later.

**Fix.** Renewal information and `lantern renew` look at the request's other entries, if the certificate is from the few batches in which that can happen. `revoke show --data` counts later entries as covered.

**Tests.** `TestANoticeReachesALaterEntryOfItsRequest`, `TestASecondEntryOfARequestIsNoRenewal`, `TestRenewObeysANoticeForAnEarlierEntryOfItsRequest`.

**Cost.** While a notice stands, one look-up of outcomes for each question about such a certificate.

# The status page said what was not so

**Found by** a model-run test of the page, at periods of 20 s and an hour.

| It showed | Cause | Fix |
|---|---|---|
| At a mirror, a plain "Valid" for an hour after a revocation | Lists come with the close | "Valid, unless revoked since" that close, with links to the operators |
| No trace of four operators' outage | The median took one that was down for a witness that nobody was | Each records its own downtime and any time with no quorum. One that was down cannot deny that much |
| 14 rejections for 4 | Each door counted | Doors give their 64 lowest fingerprints. Past that the count is an estimate |
| A site blamed for a response that its client took down in an outage | The page knew of no outage | It names the outage first. It cannot tell which was the cause |
| A worst wait of 1 s, where an owner waited 44 s | A closed door takes no request, so times none | The day says for how long issuance was stopped, beside the waits. The worst wait is as before |
| Absences that differed between servers | Each kept them in memory | They are in the operators' saved accounts, and need three witnesses. `Page.Run` is gone |
| "Stopped for at least 0 seconds" | It counted from the first viewer | Health says for how long there has been no quorum |

Also: "entry 1024" can be looked up. An overdue close is not given as a time to come. An operator that is no validator is not said to have no verdict. The worst signing delay says that it leaves out batches that were held up.

**Tests.** `stale_test.go` and `TestThoseWhoHeldABatchUpAreMarked` in package `statuspage`, which now takes the absences from the accounts; `TestAnOutageIsRememberedByThoseWhoStayedAndThoseWhoWereDown`; `TestARequestThatSeveralDoorsRejectCountsOnce`.

**Cost.** Up to 17 kB more in `/v1/day`. An operator sets a file's date every 3 s.

# An outage deleted acknowledged ACME orders as their certificates were issued

**Found by** three independent tests, of ACME, of storage and of the clients' record. After seven periods with no quorum, 12 of 12 orders were 404 at every door 0.7 s after their batch was published.

**Cause.** Orders were kept for six published batches, and overdue batches are all published within a second.

**Fix.** The lifetime in which an owner collects counts from when the window after the order's last batch was signed, by the third latest of its signatures, as the archive counts.
It is over when a window says so. The order's `expires` and a moved door's old URL follow the same rule.

**Tests.** `TestCertificateCanBeFetchedForALifetimeAfterAnOutage`.

**Cost.** Orders are kept for eight batches and not six: one because the signature comes just after a close, and one to tell an owner why its order ended.

**Not taken.** The operator's own clock at publication: a restart loses it, and a wrong clock would clear orders.

# A door's 28 s without a quorum ended stock clients at newOrder

**Found by** an independent test of the ACME fixes. certbot and dehydrated got 503 and exited, where the release before gave both their certificates.

**Cause.** [The check for ended keys](stale-door-obeys-ended-keys.md) made a quorum's answer a condition of each new order.

**Fix.** A new order follows finalize's rule: it goes by the door's own copy after 5 s with no quorum.

**Test.** `TestDoorWithNoQuorumMakesAnOrder`.

**Cost.** A former key can make an order at a door that is cut off, which counts against the account's limit there. It gets no certificate, since each verdict asks again.

**Since replaced.** Now that [accounts come from the log](../../decisions/accounts-from-the-log.md), the call is held and repeated until the cut ends. `TestStockClientsOutlastACutAtEveryStepOfAnOrder`.

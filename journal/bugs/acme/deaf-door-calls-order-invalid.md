# A deaf door made an order `invalid` whose certificate verified in time

**Found by** an independent check of the clients' record. The door heard no peers for 30 s during the order's second batch.

**Cause.** It took the second batch from the log and the status from its node, which was a batch behind, and stored the result.

**Fix.** [No operator stores an outcome of its own](order-invalid-though-in-the-log.md).

**Tests.** `TestOrderWaitsForAMissingSignerUntilItExpires`.

**Cost.** See there.

# Other operators called an order `invalid` a whole batch early

**Found by** an independent check of the clients' record. 20 of 20 orders that were finalized at a close were `invalid` at another operator.

**Cause.** With no receipt, an operator guessed the order's second batch.

**Fix.** [The second batch ends no order](order-invalid-though-in-the-log.md).

**Tests.** `TestOrderWaitsForAMissingSignerUntilItExpires`.

**Cost.** See there.

# An overdue order was passed over, and a refund left credit

**Found by** [a review](../../reviews/review-of-limits-and-stolen-keys.md), by reading. Both were reproduced in unit tests.

**Cause.** An order is out of the line while its turn is being claimed, so one that fell due just then was taken for gone. And a refund to a payer that the door had forgotten went below zero.

**Fix.** Such an order is overdue again when it is put back. A payer's count stops at zero.

**Tests.** `TestAnOrderThatFallsDueWhileItsTurnIsClaimedIsStillOverdue`, `TestARefundToAForgottenPayerIsNoCredit`.

**Cost.** None.

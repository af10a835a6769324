# One examination with no pass could end a held order

**Found by** a model's [reading](../../reviews/review-of-renouncing-and-numbered-searches.md). In a test, operators lacked their passes at one examination after the grace, and the order was rejected.

**Cause.** The first such examination after the grace was final.

**Fix.** An order is given up for that only after a whole batch with no pass, as a native request is. The operator's own door has it examined again meanwhile.

**Tests.** `TestAnOrderIsGivenUpOnlyAfterAWholeBatchWithNoPass`.

**Cost.** After a restart, such an order's rejection can come two periods later.

# Good requests were rejected after their receipts when three operators slowed down

**Found by** our own runs with a loss of CPU. In the simulator, with three operators at a 2,000th of their pace, 517 of 1,151 receipts ended in rejections.

**Cause.** The receipt came before the work. No rule for room can foresee every fall.

**Fix.** A front door gives the receipt [after five yeses or three final noes](../../superseded/receipts-after-verdicts.md). The other requests lapse with no receipt, and their clients make new ones.

**Tests.** `TestOperatorsThatSlowDownBreakNoReceipt`, and `TestYesThatMissedTheReportsBacksNoReceipt` for a yes that comes too late.

**Cost.** A receipt takes as long as the fifth check.

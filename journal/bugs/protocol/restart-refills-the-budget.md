# An operator that kept restarting held up a close for good

**Found by** the review that led to [one budget for a close](../../superseded/one-budget-for-a-close.md), and then shown in the simulator.

**How it showed.** Just a quorum was up, and a request on its last chance lacked the yes of an operator that was down. One of the quorum restarted about once a `patience`, and the batch was not published until it stopped.

**Cause.** What an operator had spent of its budget was only in memory, so each start began a new wait.

**Fix.** While a close waits, the operator notes that sum in its write-ahead log each second. A note holds for its own batch only. It is filed where earlier releases pass over it, so the way back stays open.

**Tests.** `TestAnOperatorThatKeepsRestartingHoldsUpNoClose` and `TestANoteOfTheBudgetHoldsForItsOwnBatch`.

**Cost.** One sync a second, in a close that has waited for over a second, until the budget is spent. An operator that has spent its `patience` and then restarts does not wait again for its own retries.

**Not taken.** Deriving the sum from the peers' reports: their dates cannot tell waiting from an outage.

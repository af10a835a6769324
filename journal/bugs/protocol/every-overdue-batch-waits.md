# After an outage, every overdue batch waited the whole patience

**Found by** an independent test of the clients' record. One stranded entry made six batches take 5.3 times the `patience`.

**Cause.** Each publication began the wait again, and operators that were down counted as still to be heard.

**Fix.** A run of overdue batches shares [one budget](../../superseded/one-budget-for-a-close.md), and only its first `patience` goes to absent operators.

**Tests.** `lantern-lab sim --outage`, `TestWhatSpendsTheBudget`.

**Cost.** An operator that returns over one `patience` after the fifth may come too late for a request that needs it.

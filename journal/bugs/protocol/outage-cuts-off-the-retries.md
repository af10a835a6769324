# After an outage, passing noes rejected good requests at once

**Found by** an independent test of the clients' record. Three operators got one 503 each, and were paused through two closes. All 10 requests were rejected 3.5 s after they resumed.

**Cause.** Three passing noes counted as a decision. That assumes a period for the retries, which an outage takes away.

**Fix.** In the first `patience` of [the budget](../../superseded/one-budget-for-a-close.md), only a final no ends the hope of a yes.

**Tests.** `lantern-lab sim --outage`.

**Cost.** After an outage, any silent site on its last chance makes the close wait that `patience`. A retry that is due later than that is still missed: eleven minutes of them do not fit into ten.

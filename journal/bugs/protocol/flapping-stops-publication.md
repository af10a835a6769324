# With two down, a flapping resolver or link stopped publication

**Found by** independent tests of the clients' record and of leads. A blip of 2.5 s on one link every 100 s held a batch for 716 s. A resolver that came and went held one for 721 s.

**Cause.** Each return of the quorum or the resolver, and each pause, began the report's `patience` again, with no cap.

**Fix.** [One budget](../../superseded/one-budget-for-a-close.md). The same runs are late by one `patience`.

**Tests.** `lantern-lab sim --outage` flaps a link, a process or a resolver for twelve minutes, and bounds each close. `TestWhatSpendsTheBudget` covers a stalled loop.

**Cost.** After eight minutes, a request that still lacks its fifth verdict is rejected.

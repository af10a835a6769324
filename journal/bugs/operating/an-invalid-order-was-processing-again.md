# An order that had ended with no entry became `processing` again

**Found by** comparing how long orders and the index of requests are kept, and at the same time by the check of the promises on real processes.

**Cause.** Past the index's horizon the log calls an absent request expired, not unknown, and only "unknown" ended an order. Orders are kept longer than that, and after a long outage
the overdue closes pass the horizon in a moment, so such an order was never seen to end.

**Fix.** The index says `ErrNeverEntered`, which the ACME server takes for "unknown". Taking every "expired" so would be wrong: the archive of formats 1 and 2 says it of requests that had an entry.

**Test.** `TestAnOrderWithNoEntryIsStillRuledOutPastTheHorizon`. Planted as `old-order-is-processing-again`.

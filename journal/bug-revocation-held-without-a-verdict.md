# An operator holds a revocation that it cannot judge yet

**Found by** an independent test of the log. With a period of 3 s, two operators out and a third just back, 8 of 9 revocations were rejected after their receipts. **It is open.**

**Cause.** The third was fetching the certificates' batches from a peer that hung, which takes a timeout of 10 to 20 s. That matters only if two periods and the `patience` are shorter.

**Not taken.** Holding no revocation while any outcome list is missing. A rebuilt operator would then refuse them all for hours, at any period, though it fetches the list that is asked for first.
The cure is to ask a second peer in parallel, both for the log and for the outcomes. We have not tried that.

**Tests.** `TestAVerdictThatWaitsForAHungPeerMissesShortPeriods` is expected to fail.

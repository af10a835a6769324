# An operator holds a revocation that it cannot judge yet

**Found by** an independent test of the log. With a period of 3 s, two operators out and a third just back, 8 of 9 revocations were rejected after their receipts.

**Cause.** The third was fetching the certificates' batches from a peer that hung, which takes a timeout of 10 to 20 s. That matters only if two periods and the `patience` are shorter. Its hold made the receipt.

**Fix.** A revocation's receipt [waits for five yeses](../../superseded/receipts-after-verdicts.md), as any request's does. One that lapses has none, and `lantern revoke` makes it again.

**Tests.** `TestAVerdictThatWaitsForAHungPeerBreaksNoReceipt` and `TestRevocationsReceiptWaitsToo`.

**Cost.** One more round between operators before the receipt. The fetch from a peer that hangs still takes its timeout.

**Not taken.** Holding no revocation while any outcome list is missing. A rebuilt operator would then refuse them all for hours, at any period, though it fetches the list that is asked for first.

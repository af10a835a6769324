# A door with a slow clock gave a receipt on a yes that missed the reports

**Found by** an independent review of [sure yeses](../../superseded/sure-yeses.md). With a door 2 s slow and links of 250 ms, 24 of 24 requests whose fifth yes came just after their last close had a receipt and were rejected.

**Cause.** The door judged by its own clock whether a heartbeat came before its sender's report.

**Fix.** A heartbeat counts only for batches that are open by its sender's clock too. What each operator has named is kept for each cut, or a late heartbeat would count once another came.
Waiting for f+1 reports would leave a gap of one trip.

**Test.** `TestWhichYesesBackAReceipt`.

**Cost.** An operator whose clock is over a period ahead is no witness, as if it were down. [Seven yeses](receipts-that-liars-still-break.md) went by the door's clock until a later fix.

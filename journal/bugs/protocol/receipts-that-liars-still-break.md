# Four gaps that sure yeses left

**Gone.** The code that had this fault was deleted in [the switch to slices](../../decisions/the-switch.md), and its test with it. The rest is as it was written then.

**Found by** an independent review of [sure yeses](../../superseded/sure-yeses.md), by reading. The tests stage one node with its peers and cuts.
Each gap needed an honest operator that could not pass the request, or whose yes missed the cut. No wrong certificate was issued.

## Three of seven yeses missed the cut

**Cause.** Seven yeses waited for no heartbeat, so all five honest ones had to reach the cut. The door's own does not if it is cut off until the last close, and two liars can show theirs to it alone.
A door with a slow clock could also count three that came after the reports.

**Fix.** The shortcut is deleted. **Cost.** Every receipt waits for a round of heartbeats, up to half a second. **Test.** `TestThreeOfSevenYesesThatMissTheCutBreakNoReceipt`.

## A backdated yes

**Cause.** A yes was sure if it had 30 minutes left at the close, and reports are dated 5 minutes ahead. So a liar that dated its yes 7.5 hours back lost it in an outage of 25 minutes.

**Fix.** No honest check is older than its request's batch t. So a receipt now rests on no yes from more than 30 minutes before the oldest batch t that the cut can have.
With the default policy, that leaves 3 hours and 25 minutes. An honest ACME yes can be within half an hour of that, so the door's own first sight of the request would be too strict a bound.
It gains nothing once `lifetime` + 1 periods come to 7 hours.

The fix first went by the cut's `lifetime`. An independent review showed that an older order then got no receipt, after an amendment had lowered that. It now takes the longest that a request of the cut can have.

**Cost.** The yeses of an operator whose clock is over 30 minutes slow may back no receipt. **Tests.** `TestABackdatedYesOutlastsAnOutage` and `TestTheOldestHonestYesBacksAReceipt`.

## A forked no, and a forked yes

A model-run test also saw rejections with two noes on real processes: [17 of them](liar-takes-its-yes-back.md), beside a liar that forked a no.

**Cause.** An operator steered its checks by every verdict that it had seen, in any fork. A third no ended them for good, so the rejection had two noes, and said that the others gave no verdict in time.
A fifth yes made them spare work, which a saturated validator does not reach.

**Fix.** On a request's last chance, a verdict spares nobody a check if the first cut has missed it, or its author has forked a live lane. A yes of one that has forked never makes a check spare.
It was first left out of the order of scouts too. An independent review showed that operators of two releases could then leave a parcel with no scout (`TestAForkMovesNoTurn`).
Its noes still end checks on the first chance, or one lost disk would have the batch's junk checked again at once.

**Cost.** An honest verdict that comes between the reports and the publication is doubted too, and costs further checks. After a fork, each request needs five yeses of the others before a check is spare, for up to two batches.

**Tests.** `TestAForkedNoEndsNoChecks`, `TestAForkedYesMakesNoCheckSpare` and `TestAYesInAForkThatIsNotFollowedMakesNoCheckSpare`.

**Left open then.** Yes beats no. So if a request is still being checked after its first cut, a liar can give the third no, and a yes just before the last close.
A verdict in a lane that the last cut does not read does as well. Witnesses cannot help, since the no is in the cut. The only cure is to end no check on fewer than five noes, which takes junk
from three checks to five, and holds sockets on silent sites when they are shortest. That was not built. At least one no is honest, so the liars could have had the request rejected anyway.

# The judges lost sight of requests that were being checked

**Found by** a review of the lab and the checker, after a receipt came to [follow the verdicts](../../superseded/receipts-after-verdicts.md).

| Gap | Now | Test |
|---|---|---|
| No scenario had liars that claim room and also say no | `claim-room` with `refuse-all` does both | `ci/room-and-noes` |
| A good native request that was still in the lab's queue at `stop_after` broke no rule | It is `P4/unsettled` | `TestAGoodRequestThatIsStillOpenAtTheStopIsUnsettled` |
| A flood's request that was told `checking` counted as refused, so nobody asked for its outcome or its reasons | It is followed | `TestAFloodsRequestThatIsBeingCheckedIsFollowed` |
| The checker took any five holds for a receipt | `P4/early-receipt` | `TestAReceiptFollowsTheVerdicts` |
| The checker counted a request that lapsed as refused, which `-refused` excuses | It must have an outcome in two batches, a good one may not be rejected, and `lapsed` must be true | `TestARequestWithNoReceipt` |

In `ci/room-and-noes`, 93 of 500 good requests lapse, and no receipt is broken. Only that scenario sets `lapses`, which excuses nothing that has a receipt or an honest operator's no.
With a receipt on five holds, as it used to be, the scenario has 99 broken receipts, and the checker finds 236 that came too early.

**Tried.** The same liars in `ci/room-liars`, beside two operators with a tenth of a core each, on a busy machine. No receipt was broken, but 980 good requests lapsed, and only 17 were issued by the end:
the slow operators' signatures came 29 s late. What such a run shows depends on the machine, so the scenario delays one operator's checks instead.

**What is left.** A record has no time for a no. So the checker tests three noes only by the rejection that follows.

**Cost.** A scenario of 40 s.

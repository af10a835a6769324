# A revoked order stayed `processing` with all seven healthy

**Found by** a model-run test of [the votes on revoked orders](revoked-order-turned-valid.md): 1 of 168 orders whose revocation raced their last signature. That one was not traced. A staged split shows the same.

**Cause.** Each operator voted once, straight from its own survey. One that had the certificate and saw four bars voted `valid`, and one that saw the fifth bar a moment later voted `invalid`. At four to three, neither end could reach five.

**Fix.** What was the vote is now only how an operator leans. It votes when it finds four leaning one way, or three votes. Honest operators cannot find two majorities, and seven always have one. An end still takes five votes, each cast once, so liars get no second end.

**Tests.** `TestARevokedOrderEndsWithAllUpHoweverTheySplit`, `TestARevokedOrderEndsWithTwoDownIfFourAgree`. The rule that none is for an order unless five still can be now shows only with two lost disks: `TestAFailedOrderStaysInvalidIfOneThatKnowsIsDownAndTwoHaveLostTheirDisks`.

On real operators, 84 orders then raced so, with all doors polled and one paused at a time: 74 ended `valid` everywhere and 10 `invalid`. That is too few to have met the old fault.

**Cost.** Two more values of the stored and sent vote. Such an order takes a second write and up to a second survey at each operator. With an operator down, its first poll takes about a second more.

**Not chosen.** To end it by a majority of the votes needs no second step, but one liar could then show each side its own majority.

**What is left.** With no four alike among those that are up, the order waits for the rest, as a test showed. Where honest operators lean both ways, liars can also split the votes for good.
Both need rounds without limit, which is a second consensus. To use the log's would change `apply`. The certificate is revoked whichever way the order ends.

**Fixed** since, by removing the votes: [revocation ends certificates, and never orders](../../decisions/revocation-ends-no-order.md).

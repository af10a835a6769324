# An amendment took an order's fifth passer

**Found by** a review of amendments, and shown on the tally. Operators 3 to 7 passed an order, which landed in the last batch of operator 7. A yes that missed
that cut cost the order its certificate.

**Cause.** Only those that passed an order's challenges can say yes to it, and the yes of one that has left is void. So the order's first chance was its only one,
and a close waits only for requests on their last.

**Fix.** In the last batch of an operator that leaves, a report waits for an order that lacks five yeses, if operators that are up and have not reported could
still give them, with one that leaves among them (`node/leaving.go`). The door shows no receipt on the yes of an operator whose last batch has closed.

| Other option | Why not |
|---|---|
| Count the void yes at the second chance | The entry would name a validator that cannot sign its batch, and so never verify |
| Refuse the order at the door | The door may take it before the amendment is recorded, and the owner still has no certificate |
| Wait for every request | A newcomer can validate a native one, and each silent site would hold up the close |

**Tests.** `TestAnOrderKeepsAFifthPasserThatLeaves`, `TestAnOperatorThatLeavesHoldsUpItsLastBatchForOnePatience` and `TestNoReceiptOnTheYesOfOneWhoseLastBatchHasClosed`.
The first replaces a test on the tally alone, which left the yes out of the cut by hand and so asked for the first option.

**Cost.** That one batch can be late by the policy's `patience`, which a departing liar can bring about. No message changes, and an operator of an earlier release
just reports at once. A passer that is down at that close, or silent through the wait, still costs the order, which then has no receipt.

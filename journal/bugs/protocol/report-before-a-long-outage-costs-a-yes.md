# A report just before a long outage cost a yes

- **Found by** an independent reading of [receipts after verdicts](../../superseded/receipts-after-verdicts.md), and shown on real processes.
- **How it showed.** Ten requests had receipts and seven yeses, and were in their last batch. Operator 1 reported at the close, and the others died just before it. Nine hours later operators 1 to 5 returned.
  All ten were rejected with four yeses.
- **Cause.** The yeses were too old by then, and each operator checked CAA again. One that had reported wrote in the next batch's lane, so its renewed yes missed this batch's cut.
- **Fix.** It writes a yes for a request on its last chance in the lane that it has reported. Every report names everyone's lanes, so the others, which wait for that yes, bring it into the cut.
  Holds and amendments still go in the next lane. Earlier releases take such a record as any other, and the tally is as it was.
- **Tests.** `TestAReportBeforeALongOutageCostsNoYes` and `TestOnlyVerdictsFollowAReportInItsLane`.
- **Cost.** Between its report and the decision, an operator looks up each yes once more.
- **Not covered.** An operator whose keys are replaced with the next batch signs no more yeses with the old ones. If three had reported, their clocks date the cut, and [the old yeses count](outage-after-the-reports.md).
- **Not taken.** A second report, which is proof of lying, and a third batch for the request, which changes the tally.

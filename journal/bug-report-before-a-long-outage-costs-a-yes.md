# A report just before a long outage costs a yes (open)

- **Found by** an independent reading of [receipts after verdicts](receipts-after-verdicts.md), and shown on real processes.
- **How it shows.** Ten requests have receipts and seven yeses, and are in their last batch. Operator 1 reports at the close, and the others die just before it. Nine hours later operators 1 to 5 return.
  All ten are rejected with four yeses. If operator 1 dies with the others, none is.
- **Cause.** The yeses are too old by then, and each operator checks CAA again. One that has reported writes in the next batch's lane, so its renewed yes misses this batch's cut. With a bare quorum, that leaves too few.
- **Why it is open.** No fix has been tried, and none is shown to be impossible. To count the old yes would issue on a CAA check of over 8 hours. To count the new one needs a second report, or a third batch for the request.
  Either changes reports or the tally, and needs the simulator, the model and a plan for mixed releases.
- **Test.** `TestKnownBugAReportBeforeALongOutageCostsAYes` is expected to fail.
- **For the owner.** The rejection has under three noes, so the client makes a new request.

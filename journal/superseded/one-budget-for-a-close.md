# One budget for a close

A report closes its operator's lane and dates the cut. It needed no quorum, and its wait began again at five kinds of event, whether or not waiting could help.
Five bugs came of that: [old CAA checks](../bugs/protocol/old-caa-checks-after-a-lost-quorum.md), [rejections after a long outage](../bugs/protocol/long-outage-rejects-passed-requests.md),
[a close without end](../bugs/protocol/flapping-stops-publication.md), [a wait for each overdue batch](../bugs/protocol/every-overdue-batch-waits.md) and [retries cut off](../bugs/protocol/outage-cuts-off-the-retries.md).
`node/patience.go` has the rule that replaced it.

| Option | Judgement |
|---|---|
| A second report, once the first is old | Two reports are proof of lying, and earlier releases keep the first. Not tried |
| Date the cut by its newest clock | It changes the tally, and one liar could age every yes. Not tried |
| **No report until five are up and have recovered** | Chosen. It takes full effect once all have upgraded |
| Cap the wait, counted from the close | An outage would spend it. Not tried |
| **One budget of `patience` and six minutes, spent only with a quorum, refilled only by a batch that is on time** | Chosen |
| Never wait for operators that are down | The first five back would reject what the sixth could save. Not tried |
| **Wait for those, and for retries, only in the budget's first `patience`** | Chosen. Six overdue batches took 1.6 times the patience, against 5.3 |

## What failed

- We first charged an operator only for its own waiting. In the simulator, operators that had spent different amounts then waited one after another: 105 s with a patience of 60.
  Now each pays for all the time in which the close lacks five reports.
- Waiting for absent operators after the arrears had fallen to nothing added up to 30 s more.
- A step's cost is capped at a quarter of the patience. With no cap a pause spends the budget, and if long steps are free, a peer that stalls the loop holds a close for good.
- Seed 400001 published after 83 s, against a bound of 80. We first widened the bound, which hid [a bug](../bugs/protocol/old-yes-hides-a-no.md). The bound is back as it was.

## Cost

An operator that restarts just before a close waits for the retries of every site that is silent, which real traffic always has. With no spare, that delays the batch by up to `patience`.
The budget [outlasts a restart](../bugs/protocol/restart-refills-the-budget.md), and [a long outage refills it](../bugs/protocol/false-start-spends-the-patience.md).

## What is left

A site that still times out after the outage can need more than one `patience`, and is then rejected, as the threat model says (P4).
In seed 300481 of `--outage`, two of three operators had given a passing no, so the third held its check back until one of their retries passed, 23 s after the outage.
Its own first attempt timed out at 37 s, and its retry was still running at 60 s. Holding back thus cost the request a third of its time.
We tried neither cure. Visiting such sites at once gives silent ones the sockets that CAA renewals need, and a longer wait lets any silent site stretch the pause.

The simulator demanded more than is promised there. Making its sites prompt after the outage hid every such case, so we undid that.
It excuses a rejection only if the site timed out after the outage, the whole `patience` has passed, and an operator whose yes is lacking had an attempt running at its end (`outlastsPatience`).

If the quorum is lost after the reports, the batch must be finished as it stands, however old its CAA checks are by then. Dropping a lock could fork the log, and refusing to sign would end it.
[No fix is possible](../bugs/protocol/outage-after-the-reports.md).

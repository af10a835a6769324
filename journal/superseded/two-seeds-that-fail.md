# Two seeds that fail

Both were found on new seeds at d17d6789. By reading, neither breaks a promise. Neither the product nor the simulator is changed, so both still fail.

## A second wait after an outage

Of 2,000 seeds of `sim --outage`, seed 9000165 fails with `P3 late`: a batch is published 82 s after the quorum's return, where the judge allows the `patience` of 60 s and 20 s more.

The first overdue batch waited for the whole `patience`. The next had a request on its last chance, on which two of the three that were up, in a consortium of four, had given no verdict yet. It waited 24 s, until both had said yes.
By reading, that is the wait for operators who are behind, which comes from [the same budget](one-budget-for-a-close.md). So the run keeps the documented bound, `patience` and six minutes, and misses the judge's, which is tighter.

| Option | Why not |
|---|---|
| Give a close no second wait | The request would be rejected after its receipt |
| Let the judge allow six minutes after every outage | It would no longer notice a close that waits for nothing |
| Let it allow them only while such a request is undecided | Not built. It is the right cure |

## A check that is older than its request

Seed 9011297 of `sim` fails with `P1 age`. The fault "old CAA checks" has an upgraded operator date a check nine hours back, in a run that is 14 s old. Batch 1 is in format 1, which has no limit on age and whose list keeps no dates,
so it carries that yes over. Batch 2 is in format 2, dates the yes by the opening of its request's batch, and counts it.

A real check follows that opening, so the date is on the safe side, and after a real outage of nine hours the yes would be too old. The cure is for the fault to spare batches in format 1. It is not built.

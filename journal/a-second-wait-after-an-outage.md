# One simulated outage waited for longer than the simulator allows

Of 2,000 new seeds of `sim --outage` at d17d6789, seed 9000165 fails with `P3 late`: a batch is published 82 s after the quorum's return, where the judge allows the `patience` of 60 s and 20 s more.

The first overdue batch waited for the whole `patience`. The next had a request on its last chance, on which two of the three that were up, in a consortium of four, had given no verdict yet. It waited 24 s, until both had said yes.
By reading, that is the wait for operators who are behind, which comes from [the same budget](one-budget-for-a-close.md). So the run keeps the documented bound, `patience` and six minutes, and misses the judge's, which is tighter.

| Option | Why not |
|---|---|
| Give a close no second wait | The request would be rejected after its receipt |
| Let the judge allow six minutes after every outage | It would no longer notice a close that waits for nothing |
| Let it allow them only while such a request is undecided | Not built. It is the right cure |

Neither the product nor the judge is changed, and the seed still fails.

# One check in several doors' turns

## The problem

An operator runs one check of a native request, however many doors ask. It waits in the turn of the first, and a liar can fill its own turn.
0282396d cured that with a second check for each other door, after 5 s with no verdict. But a silent site has no verdict for 30 s, and its owner tries several doors meanwhile. So it held several sockets at each operator.

| Option | Against it |
|---|---|
| No second check | The liar holds the request up again |
| A second check only if the first has not begun | The liar lets the first name through, and holds the rest. And when sockets are short, every silent site waits, and so gets its second checks. Not built |
| Move the check to the later door's turn | A liar that asks second then takes it. Not built |
| **Each step waits in every asker's turn, and runs in the first to come** | Chosen. A silent site has one visit at a time at any load |

A visit that also waits for a glance already worked so, and the two share that code (`validate/askers.go`). The 5 s stay, so that ordinary checks wait in one queue only.

**A wrong guess.** The first version shared only the validator's own queues. `ci/room-and-noes.toml` then had 100 of 500 good requests expire, against none: it holds jobs up before the validator, and the second checks had rescued them.
Real jobs can wait there too, as a revocation does in its door's queue. So until the validator has a job, it is submitted once for each later asker, and only the first to arrive runs.

## Measured

7,454 native requests in two batches of 40 s. A tenth are for silent sites, and a fortieth for silent name servers. One operator is dead and one 2 s slow. All shared three cores, sometimes with other tests.
The lab's own limit of open files was lowered, to stand for a larger run. One run each:

| The lab's files | Program | Most files in use | Wait, median and 99th | Good owners lost, of 6,000 | False reasons |
|---|---|---|---|---|---|
| 20,000 | dae14858 | 8,169 | 3.8 s, 6.4 s | 0 | 0 |
| 20,000 | now | 4,756 | 3.8 s, 6.4 s | 0 | 0 |
| 6,500 | dae14858 | all | 4.5 s, 16.8 s | 0 | 0 |
| 6,500 | now | 4,831 | 3.8 s, 6.4 s | 0 | 0 |
| 5,200 | dae14858 | all | 8.2 s, 25.3 s | 0 | 0 |
| 5,200 | now | 4,828 | 3.7 s, 6.3 s | 0 | 0 |
| 3,000 | dae14858 | all | 76 s, never | 2,594 | 21,740 |

The rows for "now" are from before the wrong guess was mended. After it, at 5,200: 4,927 files, 3.8 s and 6.3 s, and none lost.

So the extra visits took 70% more of the sites' sockets, and at this size that alone slowed nobody. The waits, the lost owners and the false reasons all came once the lab's sites could accept no connection.
The operators then said "connected, then timed out waiting for an answer", which was what they saw. The new program was not run at 3,000, which is less than it needs too.

**Tests.** `TestASilentSiteHasOneCheckHoweverManyDoorsAsk` has the regression, and `TestAJobThatALyingDoorAskedForFirstRunsOnceInAnothersTurn` the liar.

**Cost.** A step that waits in several turns counts in each towards the queue's length, until it has run and the others are swept, within 3 s.

# The wait for a seventh pass outlasted the request

**Found by** `ci/long-pause`, once its judge told lapses at the paused door from those at the others. Two runs of three had one or two of the latter. Its bound of 15% had hidden them.

**Cause.** Six operators had passed a request within 12 ms. The door gave the seventh its two seconds, and at a period of one second that was all the request had left.

**Fix.** A native request's grace is at most `lifetime` − 2 periods.

**Test.** `TestTheGraceLeavesARequestItsLastBatch`.

**Cost.** Where those periods come to under two seconds, a slow operator is left out of more entries. Nothing changes elsewhere.

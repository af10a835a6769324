# Four gaps that sure yeses leave

**Found by** an independent review of [sure yeses](sure-yeses.md), by reading. Each is open, and is shown on one node with staged peers and cuts, not on a cluster.
Each needs an honest operator that cannot pass the request, or whose yes misses the cut. No wrong certificate is issued. The cures below were weighed, and not built.

**Three of seven yeses miss the cut** (`TestKnownBugThreeOfSevenYesesMissTheCut`). Seven yeses wait for no heartbeat, so all five honest ones must reach the cut.
The door's own does not if it is cut off until the last close, and two liars can show theirs to it alone. A door with a slow clock can also count three that came after the reports.
Deleting the shortcut in `hasYeses` cures both. It adds up to half a second to every receipt, and needs the load scenarios run again.

**A backdated yes** (`TestKnownBugABackdatedYesEndsInAShortOutage`). A yes is sure if it has 30 minutes left at the close, and reports are dated 5 minutes ahead.
So a liar that dates its yes 7.5 hours back loses it in an outage of 25 minutes. A wider margin for receipts alone would withhold them from honest yeses that are old and not yet due for renewal. The margin for renewals would have to move too.

**A forked no** (`TestKnownBugAForkedNoEndsTheChecks`). Three final noes back a receipt, and end everyone's checks. If a liar's is in no cut, the pool still has it, and `isMoot` keeps the checks from resuming.
The rejection then has two noes, and says that the others gave no verdict in time. At least one no is honest, so the liars could have had it rejected anyway.
A cure would drop from the pool each no that the first cut lacks, and not those that were merely late.

**A forked yes** (`TestKnownBugAForkedYesMakesANeededCheckSpare`). `turns.enough` counts yeses from any fork. So a liar's can make the remaining checks spare work, which a saturated validator does not reach.
The request gets no receipt, and may lapse. Counting only sure yeses would keep the sixth and seventh checks urgent for a round of heartbeats, and cost up to two fifths more validation at full load.

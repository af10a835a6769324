# One stale source kept a Go client on an old view for five minutes

**Found by** an independent test of relying parties. Seven of ten clients with one stale and one current source accepted a revoked certificate meanwhile.

**Cause.** A round ended at the first answer that was no older than the view held. Once a batch is over ten minutes late, the next round is five minutes away.

**Fix.** While the view is that late, a round goes on to the other sources.

**Test.** `TestAStaleSourceDoesNotEndARound`. **Cost.** In an outage, each round asks several sources and not one. Nothing else was tried.

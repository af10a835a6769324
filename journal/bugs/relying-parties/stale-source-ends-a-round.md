# One stale source kept a Go client on an old view for five minutes

**Found by** an independent test of relying parties. Seven of ten clients with one stale and one current source accepted a revoked certificate meanwhile.

**Cause.** A round ended at the first answer that was no older than the view held. Once a batch was over ten minutes late, the next round was five minutes away.

**Fix.** An updater's first round goes on to the other sources until it has the batch that is due. Later ones [come every 15 to 30 s](late-batch-waits-five-minutes.md), each at another source.

**Test.** `TestAStaleSourceDoesNotEndARound`. **Cost.** A start during an outage asks up to eight sources. **Not taken.** Asking them all in every round, which would multiply an outage's load by eight.

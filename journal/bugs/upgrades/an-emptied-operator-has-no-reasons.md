# An emptied operator rejected a held request with no reason

**Found by** the upgrade drills, run while all their processes were stopped for 3 to 12 s at a time, before the upgrade was released. It said that nobody had given a verdict.

**Cause.** It fetched only the request from its peers, and had come too late to check the site itself.

**Fix.** Each holder also gives its own verdict. Writes to a hold now merge, since they come from several peers.

**Test.** `TestAnEmptiedOperatorHasItsPeersReasons`, and `TestAnOperatorThatReturnsAfterARejectionHasItsPeersReasons` for one that kept its disk. **Cost.** Such an operator fetches each request from every holder, unless that is slow.

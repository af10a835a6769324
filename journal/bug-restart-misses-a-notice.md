# An operator that had missed a notice gave the usual renewal time for five minutes

**Found by** an independent test of the operator's tools. **Cause.** It slept before it first asked its peers, and as long again if they did not answer.

**Fix.** It asks at once, and every 2 s until four peers answer.

**Test.** `TestAMissedNoticeIsFetchedAsSoonAsThePeersAnswer`. **Cost.** Six calls every 2 s without a quorum.

**Left.** A client that asks before the first answers gets the usual time. So does one that asks after a cut that fell between two polls, until the next.

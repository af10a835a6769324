# An operator that had missed a notice gave the usual renewal time for five minutes

**Found by** an independent test of the operator's tools. **Cause.** It slept before it first asked its peers, and as long again if they did not answer.

It also gave that answer as if it were sure, with a `Retry-After` of six hours, before the first answers and after a cut that fell between two polls.

**Fix.** It asks all peers at once, from its start and every 2 s. Unless four have answered a poll that began in the last 15 s, and it has stored what they showed, it asks the client back soon. An answer with an error status no longer counts.

**Tests.** `TestAMissedNoticeIsFetchedAsSoonAsThePeersAnswer`, `TestADoorThatMayHaveMissedANoticeCannotTell`.

**Cost.** Six small calls every 2 s. [Large answers](large-notice-fills-a-link.md) have their own fix.

**What remains by design.** A door that `revoke submit` did not reach answers as it would have a moment before: for 2 s, or at most 15 s if a peer is silent.

**Not taken.** A poll for each question, which puts a round trip between operators in every client's call. Polling when the quorum returns, which misses a door that only the submitter could not reach.

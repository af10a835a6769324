# A revocation's status is forgotten

**Found by** a review of the upgrade. A few batches after its lifetime, `revoked` becomes the problem `expired`. The revocation stands, in its batch's list.

**Cause.** A grant is kept in `recent/`, and no list has request IDs.

**Fix.** `requests/` keeps it too, for as long as an entry's request. Only a status reads that copy.

**Test.** `TestARevocationsStatusIsKept`.

**Cost.** A key in memory for each, and one more sync for a slice with a revocation. The lists have room for 420,000 a batch, so only 4 million are kept in all, which is 12,483 a batch by default.

## At a rebuilt operator

Its peers' pages have only entries, which it checks against the log. No signed list has a revocation's ID, so a grant cannot be copied on one peer's word.

**Fix.** Before an operator calls a request past the horizon `expired`, it asks its peers for their grants, and believes three that agree. An ID does not show whether it is a revocation's, so it asks about any.

**Tests.** The drill `TestARebuiltOperatorHasAnOldRevocationsStatus` failed with `expired`. `TestAGrantIsBelievedOfThreePeersAndWaitsForNoSilentOne` has liars and hung peers.

**Cost.** A new call between peers, which `3e43c57d` answers with 404. Such an `expired` takes a round trip more, and 2 s at most. Only four calls ask at a time, so in a flood the answer can be `expired` as before. `tryLater` was not chosen for that: after an outage it would keep a crowd of owners from making new requests.

**Fixed since:** that left it open beyond 12,483 in a batch, and where under three peers had kept it. [The window now covers the grants](../../decisions/grants-in-the-window.md), and the question to peers is gone.

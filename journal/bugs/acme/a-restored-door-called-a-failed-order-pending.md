# A restored door called a failed order `pending`

**Found by** a model-run test of restored backups. The order's challenge had failed since the backup. The same door gave an issued order's authorization 404, "kept only by the operator that made the order", or once `pending`. It also took a second order that replaces the same certificate.

**Cause.** Only the door stores a challenge's outcome, and its question to peers after a start asked only about a finalize or a deactivation.

**Fix.** Peers answer that question with their stored noes too. If three have failed a name that this disk has as untried, it is `invalid` with their reasons. Nobody knows which challenge was tried, so all show the error. A read of an untried authorization from before the start now asks too. A lost authorization of a finalized order gets 404 with the true reason.

**Tests.** `TestARestoredDoorCallsNoFailedOrderPending` and `TestARestoredDoorSaysThatItHasLostAnIssuedOrdersAuthorization` failed. `TestTwoLiarsFailNoUntriedOrderAtARestartedDoor` holds the other side.

A model-run test of that had two peers fail one name, and two another. The noes of an order's untried names now add up, and each name that has one is `invalid`, even if it had passed. `TestARestoredDoorAddsUpTheNoesOfAnOrdersNames` failed.

**Cost.** After a start, the first read of each older order's untried authorization takes a round trip, or 5 s with no quorum. No message or format is new. `3e43c57d` sends no such noes, and ignores them.

**Left open then.**

- Under three peers that answer have a no for a name that the backup has as untried, as when the door was one of three that failed it, as a test showed. Believing two was tried, and let two liars fail any open order after a restart, as the last test above showed. The order is then truly open: five can still pass it.
- The second replacement, if the backup lacks the first, as a test showed. The account's list of orders lacks that order too. No cure was coded. The log has the claim, but no index by it, so each renewal after a start would read some batches of records, or ask peers that keep a new index. Any other door takes such an order by design, and `replaces` lifts no limit.

**Fixed** since, but for the second replacement, which [RFC 9773 allows](a-second-replacement-at-another-door.md): [a restored door knows that it is one](../../decisions/a-restored-door-knows.md). The mechanism above is gone, and `internal/acme/restored_test.go` has the tests that took the place of these.

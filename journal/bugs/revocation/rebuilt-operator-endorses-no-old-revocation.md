# A rebuilt operator endorsed no revocation of an older entry while it copied

**Found by** a model's reading of [the copy](../../decisions/copying-requests-after-a-leap.md).

**Cause.** Without an entry's record it could not tell whether the request had another, so it said "not yet".

**Fix.** It says yes if the door adds just the entries that it knows of itself, so no door can add a bystander's. If the door has left one out, each operator that has the record refuses.
If five lack it or lie, the sweep revokes that entry after the copy. Before, both stayed valid until then.
An owner's authority by the certificate's key, or by a challenge, needs only the entry.

**What is left has no cure.** Only the record says which account ordered an entry, and which entries share a request. A revocation that rests on either waits for it.

**Tests.** `TestADecisionDoesNotWaitForTheCopyOfOldRequests` and `TestOnlyTheOrderersAuthorityWaitsForTheCopyOfOldRequests`. Both fail without the fix. A large copy was not timed.

**Cost.** With three operators copying beside two liars, a revocation can be acknowledged that lacks a repeated entry.

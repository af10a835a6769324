# A revocation's status is forgotten

**Found by** a review of the upgrade. A few batches after its lifetime, `revoked` becomes the problem `expired`. The revocation stands, in its batch's list.

**Cause.** A grant is kept in `recent/`, and no list has request IDs.

**Fix.** `requests/` keeps it too, for as long as an entry's request. Only a status reads that copy.

**Test.** `TestARevocationsStatusIsKept`.

**Cost.** A key in memory for each, and one more sync for a slice with a revocation. The lists have room for 420,000 a batch, so only 4 million are kept in all, which is 12,483 a batch by default.

**Open** beyond those, and at an operator that was rebuilt since: `TestKnownBugARebuiltOperatorLacksAnOldRevocationsStatus`. Its peers' pages have only entries. Sending grants needs a new message, which was not built.

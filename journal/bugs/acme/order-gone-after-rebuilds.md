# An issued order was 404 at its door, after disks were rebuilt in turn

**Found by** an independent test of leads from the others. Two operators missed its batch and three were rebuilt, never more than two at once.

**Cause.** Finalized orders are fetched only when asked for, and that took three peers that remember.

**Fix.** One is enough, if the log has an entry for the request that its terms and key make. An order has entries for one key at most.

**Tests.** `TestOrderInTheLogIsFoundOnOnePeersWord`.

**Cost.** A search that a liar answers looks up one request more.

**What is left.** An order that every operator which judged it has lost. Its request's ID needs the subject key, which a poll does not have.

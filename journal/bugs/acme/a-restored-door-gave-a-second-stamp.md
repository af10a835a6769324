# A restored door gave a finalized order a second stamp

**Found by** a model-run load with faults, twice in one record. The owner's repeated finalize got 400, "the order was finalized in another batch".

**Cause.** The record was not traced, but there were three ways, all of which needed a disk from before the stamp:

- At its start, the door packed each stored request at once, and stamped any that had no stamp.
- When it took an order from the log, it kept the key and dropped the stamp.
- It packed an order after a search that had ended with no word on the stamp.

**Fix.** A request with no stamp waits until the door [knows whether its disk is old](../../decisions/a-restored-door-knows.md), and is dropped if so. The log's stamp is kept.
A door that has lost an order gives it a stamp only if four peers have none, and otherwise answers 503.

**Tests.** `TestARestoredDoorGivesAFinalizedOrderNoSecondStamp`, `TestADoorThatLostAnEnteredOrderPacksItWithTheLogsStamp`, `TestADoorThatLostAnOrderWaitsToLearnItsStamp`.

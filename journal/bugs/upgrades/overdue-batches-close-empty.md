# After an upgrade's pause, overdue batches closed without what was promised for them

**Found by** a model-run test of upgrades. A pause across two closes put a revocation in the third batch. In a handover, a pause across one close lost the leaver's yes, and a request with a receipt was rejected.

**Cause.** A slice with entries must be dated before its batch's close, within five minutes of its endorsers' clocks, and of the voters'. So an overdue batch could only close.

**Fix.** [The first batch of slices lingers](../../decisions/the-first-batch-lingers.md) for the held requests, however overdue it is. That page has the options.

**Tests.** `TestTheFirstBatchTakesTheHeldRequestsHoweverLateAndNoOthers` fails without it, and the two tests after it without their bounds. "A long pause" of `TestUpgrade` now asserts the batch. Both of the first runs were repeated, and had their outcomes in the receipts' own batch.

**Cost.** The upgrade's pause lasts up to five minutes longer.

**A mistake in the fix.** A model-run test paused an upgrade for longer than a short window, and held requests got certificates that had already expired. The batch now waits only while half of its certificates' life is left: `TestABatchPastHalfItsLifeTakesNoHeldRequest`.

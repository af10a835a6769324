# A door that had missed an old ending obeyed the former key

**Found by** [a review](../../reviews/review-of-accounts-in-the-log.md#found-and-fixed), with real processes that were upgraded after two had been down. It is fixed, and was in no release.

**Cause.** The lease covers the log, which lacks an old ending until it is imported.

**Fix.** Until five operators have finished their import, a door asks five about each signer.

**Test.** `TestADoorThatMissedAnOldEndingObeysNoFormerKey`.

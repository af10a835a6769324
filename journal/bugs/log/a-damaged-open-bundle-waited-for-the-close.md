# A damaged bundle of the open batch gave no proofs until the close

**Found by** a model, as a limit of [the design](../../decisions/open-batch.md), and later by a model-run test.

**Cause.** Only a closed batch could be a gap.

**Fix.** The store notes the tile. The follower of an operator or mirror fetches it within a second, checks it against the root in memory, and writes it back in its place.

**Tests.** `TestADamagedBundleOfTheOpenBatchIsFetchedAgain`.

**Cost.** None.

**Limit.** A bundle that another build compressed in another way does not fit its place. It waits for the close, and the failure is logged.

# A fork within the open batch left no evidence

**Found by** a model-run test that restored all seven operators from backups. A mirror said that it could not store the open batch, its page said "Valid", and `audit` passed both sides.

**Cause.** The mirror took the conflict for a failed write. The audit held an open checkpoint only to its own source's tiles.

**Fix.** The mirror keeps the other slice in `forks/`. The audit compares the checkpoint with each earlier reference's, by the tiles of the larger log. Its evidence has the smaller one as `rival`.

**Tests.** `TestAForkWithinTheOpenBatchIsKept`, `TestAForkWithinTheOpenBatchIsFlagged`.

**Cost.** An audit asks each reference for its checkpoint, and for a few tiles for each source that is behind it. A running mirror asks only for a larger log, so it meets a shorter side when that outgrows its own, or closes.

A reference that hangs on its tiles costs a lagging source one timeout. At first that was three: `TestAReferenceThatHangsOnItsTilesIsAskedOnce`.

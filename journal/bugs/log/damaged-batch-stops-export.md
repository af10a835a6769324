# A mirror's damaged batch stopped an export that had it

**Found by** an independent test of the operator's tools. A bit flipped in the outline of the batch that the last run had exported. 14 runs in a row then failed with `the store is not complete`, until the mirror's scrub. The mirror showed no gap.

**Cause.** A snapshot cannot tell the mirror of damage, and tiles are made only from the store. A run reads again what the last good one wrote. It also needs that batch for new files: its last tile, padded to full width, and the hash tiles above it.

**Weighed, and left out.**

- Keeping any file that the store cannot confirm could keep wrong bytes.
- Checking the export's outline and tiles against the signed head helps only until the next batch with entries.
- Computing tiles from the export's files would be a second copy of the store's tile logic.
- Having the mirror check its newest batches each period leaves the older ones, which the upper tiles need too.

**Fix.** The export checks its own outline and tiles against the signed head, and lends them to the snapshot as a temporary batch file. All else is computed as before. It lends 24 batches at most.

**Limit.** It lends only a batch that it has whole. A damaged outline of a batch that neither has the entries of still waits for the mirror.

**Tests.** `TestADamagedBatchStopsNoExportThatHasIt`, which failed, and `TestABatchThatBothHaveDamagedStopsTheExport`.

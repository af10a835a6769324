# A mirror's damaged batch stops an export that has it (open)

**Found by** an independent test of the operator's tools. A bit flipped in the outline of the batch that the last run had exported. 14 runs in a row then failed with `the store is not complete`, until the mirror's scrub. The mirror showed no gap.

**Cause.** A snapshot cannot tell the mirror of damage, and tiles are made only from the store. A run reads again what the last good one wrote. It also needs that batch for new files: its last tile, padded to full width, and the hash tiles above it.

**Weighed, and left out.**

- Keeping any file that the store cannot confirm could keep wrong bytes.
- Checking the export's outline and tiles against the signed head helps only until the next batch with entries. The test fails with no old file read again.
- A whole cure has the snapshot read outlines and entries from the export, or the mirror check its newest batches each period. Neither is a small change.

The export keeps its last heads meanwhile, and each run fails loudly.

**Test.** `TestKnownBugADamagedBatchStopsAnExportThatHasIt`, expected to fail.

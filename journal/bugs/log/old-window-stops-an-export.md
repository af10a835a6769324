# One damaged window stopped a mirror's export

**Found by** an independent test of the operator's tools. Every run failed until the mirror's scrub, though the export had that window whole.

**Cause.** Each run reads every window from a snapshot, which cannot tell the mirror of damage. And a store reads only one old window in each window's length: if that one was damaged, it did not know that window's batch.

**Fix.** The export takes its own copy of a window, if that verifies. The store learns the batch from a later window.

**What failed.** The first fix covered only an expired window's own file. A second test showed that a live window, or rereading any tile of the batch, still stopped the run.

**Tests.** `TestADamagedOldWindowStopsNoExportThatHasIt`, `TestAnExportThatRereadsAllGoesPastAnyDamagedWindowThatItHas`.

**Cost.** None. An export that does not have the window yet still fails until the mirror has mended it.

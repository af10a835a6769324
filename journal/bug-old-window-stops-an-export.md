# One damaged old window stopped a mirror's export

**Found by** an independent test of the operator's tools. Every run failed until the mirror's scrub, though the export had that window whole.

**Cause.** Each run reads every window from a snapshot, which cannot tell the mirror of damage. **Fix.** For an expired window it takes its own copy, if that verifies.

**Test.** `TestADamagedOldWindowStopsNoExportThatHasIt`. **Cost.** None. A first export still fails until the mirror has mended the window.

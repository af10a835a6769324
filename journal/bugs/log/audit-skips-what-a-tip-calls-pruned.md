# A full audit passed wrong entries that the source's tip called pruned

**Found by** an independent test of the audit, with a lying proxy and with a rotten tile in an export.

**Cause.** The unsigned tip decided what was read. **Fix.** The audit asks for such a batch's first bundle. If it is served, the batch is checked. The tip excuses only what is missing.

**Test.** `TestEntriesThatATipCallsPrunedAreChecked`. **Cost.** One more call for each pruned batch.

**Not taken.** Asking for every bundle and tile after the first is refused: about a thousand calls for each pruned batch of an export. So a source that refuses the first can still serve wrong later ones unseen, though no reader accepts them.

**Failed at first.** An independent test of the fix found that an export on a store which says 403 for a missing file failed the audit. That counts as missing.

# A full audit passed wrong tiles

**Found by** a model-run test of mirrors and readers. One ended an earlier batch, and one lay above pruned entries.

**Cause.** The audit reached a tile only through an entry tile of the newest tree.

**Fix.** For each batch it also checks the partial tiles of that batch's own window, where they are served, and for a pruned one the tiles of level 1.

**Tests.** `TestTheTilesOfAnEarlierWindowAreChecked` and `TestTheTilesAbovePrunedEntriesAreChecked`. `TestAnHonestSourcePasses` counts ten more tiles.

**Cost.** About ten more calls for each batch in a full audit.

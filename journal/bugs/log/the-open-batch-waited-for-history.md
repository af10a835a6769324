# Nobody could read the open batch at a mirror that was copying history

**Found by** a model-run test of mirrors and readers. The mirror was healthy, and `watch`, `rebuild` and a follower all failed there.

**Cause.** Readers took the edge before the open batch from the upper partial tiles, which are made from every batch there has been.

**Fix.** A source serves the open batch's edge, and a reader asks for that if the tiles are not there yet.

**Tests.** `TestTheOpenBatchIsReadAtASourceThatLacksTheUpperTiles`.

**Cost.** One call more, at such a source.

**Tried first.** Making the edge from the last closed batch's. The original case still failed, since its last closed batch was of format 2, which has no edge.

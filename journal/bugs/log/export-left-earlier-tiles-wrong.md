# `export` never mended the hash tiles of its earlier checkpoints

**Found by** a model-run test of mirrors and readers. Four of 15 changed tiles stayed wrong.

**Cause.** It visited each window's partial entry tile, and only the newest one's partial hash tiles.

**Fix.** It writes all the partial tiles of each window. So every checkpoint can be read, even if no export ran for it.

**Tests.** `TestTheHashTilesOfAnEarlierCheckpointAreMended`.

**Cost.** Up to five small files for a batch, which an hourly export had anyway.

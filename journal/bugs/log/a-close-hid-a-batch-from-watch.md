# `watch` exited with 0, and had missed a batch

**Found by** a model-run test of mirrors and readers. A stranger's certificate was in the open batch, which closed while the older ones were read.

**Cause.** Sources then answer 404 for its slice, or show one of the next batch. Both passed for "nothing new".

**Fix.** A watch that does not follow reads the newest window again after the open batch, and searches up to it. A verified slice of a later batch is an error until that window is in hand.

**Tests.** `TestABatchThatClosesDuringAWatchIsSearched`.

**Cost.** One more look at the heads.

**Left out.** Repeating until the window rests, since a slow reader would never finish.

# One failed call made a new archive say that it had pruned old batches

**Found by** reading, in an independent test of the operator's tools. It answered 410 until their entries came, and `export` and `audit` passed over them.

**Cause.** Once the entries of one expired batch had not come, the follower took all outlines first, so that a liar could not keep the tree incomplete. An outline alone is served as pruned.

**Fix.** It does so only after five such failures with no success between them. One fault can fail four copies.

**Test.** `TestOneFailureMakesNoBatchLookPruned`. `TestOneSourceCannotKeepTheTreeIncomplete` holds the other side.

**Cost.** A source that claims entries and stalls can hold the tree up for one more timeout, and again after each old batch that it does deliver.

**What it left.** While outlines could be had and entries kept failing, the answer was still 410. See [the cure](missing-entries-look-pruned.md).

# One flipped bit hid accounts, and passed the scrub and `doctor`

**Found by** an independent test of storage. A leaf's count changed, and 2 of 60 deactivated accounts got receipts at that door.

**Cause.** The scrub checked what its walk reached, and nothing said what there should be.

**Fix.** It looks up every numbered line of both feeds, and that line's record, as a reader would.

**Test.** `TestNoBitOfAPagesHeadHidesAnAccount`. **Cost.** A scrub reads records in the order of their making, and so at random. Nothing else was tried.

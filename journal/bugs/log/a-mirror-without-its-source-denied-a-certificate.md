# A mirror whose source was down denied a certificate

**Found by** a model-run test of every route's answers. Until the close, the page said "No entry for this name", and warned only of the last minute.

**Cause.** A mirror counted as behind only by whole batches.

**Fix.** If its newest slice is over a minute old, it denies an entry only when three operators have just said that they have no later one.

**Test.** `TestAMirrorThatLacksASliceDeniesNothing`.

**Cost.** A mirror copies no slice that has only revocations. After one, it says that it cannot tell until the next entry or close. So it does for up to 15 s after the first entry that follows a quiet minute.

# A holder that learnt late of the other holds never checked the request

**Found by** reading, before the upgrade was released.

**Cause.** An operator whose earlier log had only its own hold passed the request over. When its peers' lists then showed a possible receipt, nothing looked at it again, so it gave no yes.

**Fix.** Such a request is listed again.

**Test.** `TestAHolderThatSawNoOtherHoldStillChecksAndPacks`. **Cost.** None. Nothing else was tried.

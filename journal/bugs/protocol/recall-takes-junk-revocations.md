# A restart took a liar's made-up revocations for pending ones

**Found by** an independent reading of the core's fixes. One unproven list could make renewal information
treat every certificate as about to be revoked, at an operator that had restarted.

**Cause.** The restart recalled every revocation in the pool. It also did so in any order, and an older
one could shorten the mark of a newer.

**Fix.** It recalls those that an honest operator holds or has passed. A mark only grows.

**Test.** `TestARevocationOfLiarsAloneIsNotRecalled`, `TestAnOlderRevocationDoesNotShortenANewerOnesMark`.

**Cost.** None.

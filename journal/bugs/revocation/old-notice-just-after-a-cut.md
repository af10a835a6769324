# Just after a cut, a door served its old notice with no mark

**Found by** a model-run test, in 2 of 4 tries.

**Cause.** A poll of the peers' notices held for 15 s. After a shorter cut, the gate passed again before the next poll had ended.

**Fix.** A poll counts only if it began after the door last got its lease back.

**Tests.** `TestABoardIsUnsureAfterACutUntilItHasPolledAgain`, `TestADoorKnowsSinceWhenItHasBeenInTouch`.

**Cost.** For up to 2 s after a cut, `/v1/notice` waits, and renewal information asks the client back sooner.

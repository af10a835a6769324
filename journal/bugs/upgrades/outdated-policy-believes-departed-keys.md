# An emptied operator with an old policy file believed three of its members about slice 0

**Found by** a model's [reading](../../reviews/review-of-the-upgrade.md). Two evicted keys and one liar were enough.

**Cause.** Signatures counted only if all but two members were at their point. The word of three had no such condition.

**Fix.** It has. The fourth need not have begun, so a rebuild with two down goes on.

**What is left has no cure.** Four of the file's keys look the same as four honest peers with two down, which must be enough. The threat model counts departed keys among the faults of every policy that they were in.

**Tests.** `TestAnOutdatedPolicyDoesNotBelieveDepartedKeys`, which failed before. `TestALatecomerTakesPledgesOrTheWordOfThree` now has a fourth peer.

**Cost.** None: recovery needs four peers anyway.

# An evicted operator held a finalize until its owner gave up

**Found by** `ci/all-at-once`, which lost 1 and 2 of 3,000 good orders in two runs of two.

**Cause.** A door died during a finalize, and its client repeated that at an operator that had been evicted. No peer answers such a one, so it could not tell whether the order was finalized.
Since ce5dc306 a door repeats that search for as long as the client can wait. Three tries then took 63 s, and not 30.

**Wrong guesses.** The error names the order's first door, which had come back from an old disk. So a gap in its index, a silent peer and a shrunk order were each suspected. The record named the operator that had answered.

**Fix.** An operator that has left searches once, and then says that it has left.

**Test.** `TestDoorThatHasLeftSeeksAnOrderOnlyOnce`.

**The rest of it.** That one search still took 10 s. It now gets three: `TestDoorThatHasLeftDoesNotWaitLongForSilentPeers`.

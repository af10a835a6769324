# With five up, one that had lost `recent/` never finished mending

**Found by** a model-run test of suspected faults. An operator decided a slice at which it takes a snapshot, and lost its link before its precommit left. It came back without `recent/`,
fetched 31 slices, and waited for the 32nd. The other four waited for its precommit.

**Cause.** A stand-in fetches the index up to the snapshot, and only this operator's write-ahead log had that slice.

**Fix.** A snapshot waits until a quorum has signed its slice. Any four peers then include two that can give it.

**Tests.** `TestABareQuorumGoesOnAfterOneLosesItsIndex`. It also covers an operator whose signature never left, so that no peer has a quorum's: the stand-in then decides by the peers' precommits.

**Cost.** A snapshot comes one round of signatures later.

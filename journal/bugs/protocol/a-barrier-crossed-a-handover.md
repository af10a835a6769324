# A barrier counted the wrong members in a handover

**Fixed.** The simulator found it in one seed of about 5,000: a newcomer passed a barrier at slice 4, when slice 10 was published.

Its core had decided the slices up to the handover, and its stores were still in an earlier batch. It counted reports by the members of the core's batch.
One honest operator that had missed the last slices, a liar and the newcomer were a quorum of those. They shared only the liar with the old members who had signed.
So for as long as its stores lagged, a door could deny a revocation or obey an ended key.

**The fix.** A barrier counts the members of the batch that the stores are in (`slicer/barrier.go`). `TestABarrierCountsTheMembersOfTheBatchThatTheStoresAreIn` has the case.

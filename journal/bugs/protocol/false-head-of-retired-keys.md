# One liar with retired keys had every operator serve a false head

**Found by** a model-run test of suspected faults. After four rotations, a mock sent a made-up closing head of the old policy, signed with its own key and the four retired ones. All six put it in a real request's `inclusion`.

**Cause.** A past head was taken on its signatures, if it could have come before the tip. That cannot see a false root.

**Fix.** A task compares each past head from a peer with the stored one of that number, whether or not it closes a batch. A false one is dropped, and kept as evidence if it contradicts its batch's window.

**Tests.** `TestAFalseHeadOfRetiredKeysIsNotTaken`.

**Cost.** One read of the index for each late head. None for the heads that the core has in memory, which are nearly all.

# A decision of over 32,768 entries left its requests' later entries to the sweep

**Found by** a model's [reading](../../reviews/review-of-slices.md). An entry that came after the draft could so outlast the decision by a batch. A smaller, scattered list stopped its door's packing for seconds.

**Cause.** Door and endorsers went through a list index by index, and read the disk for each repeated entry, so they gave up on long lists.

**Fix.** They go through the repeated entries, which are in memory, if those are fewer. They read the disk only for a request that the list has in part.
A parcel has room for 2,340 such entries at the worst, so a large decision still leaves any more to the sweep.

**Tests.** `TestALargeDecisionIsEndorsedOnlyWithItsRepeats`, which fails with the old bound.

**Cost.** Door and endorsers must name the same entries. So a large decision that lacks one is granted only while five run the same release. Draft it again, and it lacks none.

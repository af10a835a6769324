# A lane that was slow to fetch delayed a batch past ten minutes

**Found by** an independent test with a lying operator, on real processes.

**How it showed.** The liar gave two operators different lanes of 7,800 records, each holding one parcel 128 times, and exited. The batch came 618 s after its close.

**Cause.** Each pass walked a million holds afresh, and the honest peer that had named the lane then rested for seconds. Repeats took room, so a pass got 32 parcels.

**Fix.** A `lane.Trail` keeps its place, passes each record and hold once, and lists each parcel once. A pass gives each peer a fixed number of
steps, so nobody rests. A peer's lanes share its room equally. The batch came after 13.5 s, with six operators on four cores.

**Not taken.** Counting a parcel once and no more leaves a million distinct parcels at 244 passes with rests. Refusing repeated holds would make
lanes that released operators report incomplete for ever at upgraded ones.

**Tests.** `TestLaneOfRepeatedHoldsIsFetchedPromptly`, `TestLiarsLaneLeavesRoomForItsSuppliersOwn`.

**Cost.** A trail keeps 8 bytes for each incomplete record, at most 2 MiB. A full lane still has to be downloaded: up to 1 GB, 4 MiB a round trip from each peer that has it.

# One liar got every good request rejected

**Found by** an independent test with a lying operator, on real processes.

**How it showed.** The liar had two operators each hold a parcel that nobody else had, and kept the other four from fetching those. The
two lanes stayed incomplete there, so their verdicts were in no cut. 40 of 40 requests with receipts were rejected.

**Cause and fix.** Those of [the halt](one-liar-stops-publication.md): a record's parent could be a parcel's name, and put off its fetch.
A record has no bearing on a want of a parcel. A parcel is left to the first peer that was asked for half a second, or two while that
peer is sending, counted from the first asking.

**Test.** `TestLiarCannotPutOffAskingAnother`, where the liar names a parcel as a parent. **Cost:** none beyond that fix's.

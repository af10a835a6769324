# An entry that a departing operator signed is entered again

**Fixed** by [the switch to slices](../../decisions/the-switch.md): `TestAnEntryThatADepartingOperatorSignedIsNotMadeAgain` now passes. The rest is as it was written then.

Both entries are valid, and a revocation of the request covers both.

**Found by** a review of amendments, and staged by an independent test of the operator's tools: 6 of 6 such requests had a second entry.

**Cause.** The tally takes the signers of window n+1 from the lanes of batch n+2, in which an operator that has left has none. An entry that needs its signature looks
stranded, and is made again once another operator has said yes.

**Why it stays.** Either the cut must show that signature, or it must lack the later yes.

| Option | Why not |
|---|---|
| Another operator's lane carries the signature | Released operators refuse such a record, and so every report that names it |
| The one that leaves adds it to its last lane | Released operators read that, and their tally passes over it. With four upgraded and three not, no window has five votes |
| The same under a new `tally_version` | Released operators skip an amendment that asks for it, and refuse to start under it. It needs all seven upgraded, and closes the way back |
| Take a departed validator to have signed | A tally rule too, and an entry that it never signed would not be made again |
| Hold back the later yeses | One that just misses the cut is written before anyone knows that it is spare |

None was built.

**Test.** `TestAnEntryThatADepartingOperatorSignedIsNotMadeAgain`, which was expected to fail.

# A returning operator validated only part of the stranded entries

**Found by** reading, and staged by an independent test of the clients' record: 1,098 of 4,500 entries never verified, with six honest operators up.

**Cause.** The lanes that name a parcel's holders are gone two batches on. The operator then took the parcel for one that only liars hold, and dropped it once their small share of the disk was spent.

**Fix.** An entry has five validators, so an honest one vouches for its request. It is checked urgently, for nothing, and from any copy of it.

**Tests.** `TestAStrandedEntryIsValidatedForNothingButNotItsNeighbour`.

**Cost.** The evidence of those checks is charged to no door.

**Not taken.** Vouching for the entry's whole parcel. A liar could put 255 unpaid requests beside one good one.

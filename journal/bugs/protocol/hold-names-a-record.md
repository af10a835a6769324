# A hold that named a record made honest operators send it to each other until the close

**Found by** an independent test of the core with a lying operator. Sixty records of 1 MiB became 1,351 MiB of traffic in 20 s.

**Cause.** A fetch has a name and no kind, and a peer serves whatever it has under it. Only a parcel's arrival was compared with the hold, so the "parcel" stayed missing.

**Fix.** A trail ends when a hold names a record that is here, or when a record, a cut or a part of an outcome list arrives under that name.

**Test.** `TestARecordHeldAsAParcelIsNotFetchedAgain`. **Cost.** One look-up for each trail and record.

**Not taken.** A kind in the fetch, which changes the protocol.

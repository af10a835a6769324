# A yes given with the clock at 1970 split the tally

**Found by** an independent test of storage and clocks. With two operators down, a third started in the first minute of 1970 and said yes. Nothing was published until it was restarted.

**Cause.** The yes had a negative date, which is written as zero. Peers took that for no date, and counted the yes. Its author kept the record that it had built, and ignored the yes as too old.

**Fix.** No date is before the first second. The author parses its own record, as its peers and a restart do, and stores none that they would refuse.

**Tests.** `TestAYesFromBefore1970IsTooOldForAll`, `TestARecordThatPeersWouldRefuseIsNeverStored`.

**Cost.** One more parsing of each record.

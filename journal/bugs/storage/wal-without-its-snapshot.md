# An operator restored from a live backup never recovered, and `doctor` saw no damage

**Found by** a model-run test of backups. The files were listed, and copied two minutes later. The restored operator logged `slice 41 does not follow slice 0` every second, and health blamed its disk.

**Cause.** The file with the older snapshot had been pruned meanwhile, and the newer one was not on the list. Each remaining file was sound, so nothing called the log damaged.

**Fix.** The start and `doctor` read the write-ahead log through one function, which wants the decisions to follow the snapshot without a gap. The operator stops, and both point to "Lost disk".
It does not wipe the folder by itself, since that makes it one of the two allowed faults.

**Tests.** `TestAWriteAheadLogWithoutItsSnapshotIsDamaged`.

**Cost.** `doctor` holds the write-ahead log in memory, as a start does.

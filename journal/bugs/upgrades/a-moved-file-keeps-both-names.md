# A power cut left an old log file where the new core reads

**Found by** cutting the power at each sync of an upgrade in turn, before it was released. At the eighth, a file of the earlier write-ahead log stayed in `wal`.

**Cause.** Files were renamed into `wal/earlier`. If only that folder had been synced, a file had both names. Renaming one name of a file to another of the same file does nothing, and reports success.

**Fix.** Link, sync, and then remove.

**Test.** `TestAPowerCutAtAnySyncLosesNothing`. **Cost.** None. Nothing else was tried.

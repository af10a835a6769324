# An operator that could not write said that it had published nothing

**Found by** an independent test of the operator's tools. With four disks full, a stale mirror's page took that for proof that it lacked nothing, and called a revoked certificate valid.

**Cause.** Health had its count only from the running node. The page counted every report, also from an operator that said that it was recovering.

**Fix.** Health starts from the log on the disk. The page takes no count from an operator that is recovering.

**Tests.** `TestAnOperatorWhoseNodeHasStoppedSaysWhatItHasPublished`, `TestOperatorsThatAreRecoveringVouchForNothing`. **Cost.** None. Nothing else was tried.

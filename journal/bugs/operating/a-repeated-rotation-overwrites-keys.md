# A repeated rotation overwrote keys in use

**Found by** a lead from an independent test of the operator's tools.

**How it showed.** Step 1 of "Rotate a key", run again before step 3, moved new keys over `next.key`, which by then could hold the only copy of the keys in force. After a finished rotation it failed on the old `change.amendment`, and installed `next.key` all the same.

**Cause.** The runbook's commands went on after a failure, and `mv` replaces a file.

**Fix.** They are one chain, which does nothing while `next.key` exists, and begins by removing the old amendment.

**Test.** `TestARepeatedRotationKeepsTheKeysInUse`. **Cost.** None.

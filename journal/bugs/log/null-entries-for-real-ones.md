# Null entries were served for real ones

**Found by** a model-run test of mirrors. After a damaged journal and a failed write, a tile had nulls in place of three certificates, and was marked immutable.

**Cause.** Opening the open batch again left the slice that readers saw, though the batch was now shorter. A tile was padded to the width that was asked for.

**Fix.** Opening takes back a slice whose entries are lost, and a tile of the open batch is never padded at its end.

**Tests.** `TestEntriesThatTheOpenBatchHasLostAreNotServedAsNulls`.

**Cost.** None.

# An operator that could not store ACME orders was healthy, and one flipped bit kept it so

**Found by** an independent test of storage. After a few seconds of failed syncs, every new order got 503 until a restart, with health at 200.

**Cause.** Reopening the log met damage, which only a start set aside. Health did not look at the orders' disk.

**Fix.** Reopening sets the folder aside too. Health is `failing` while orders cannot be written.

**Test.** `TestDamageAfterAFailedWriteStopsNoLaterOne`. **Cost.** As at a start, orders that were not finalized are lost. Nothing else was tried.

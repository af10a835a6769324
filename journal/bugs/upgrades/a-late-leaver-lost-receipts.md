# A leaver that upgraded 15 s late lost receipts

**Found by** a model-run test of upgrades. Five had passed a request and an order, and one of them was in its last batch. Both were rejected, and the order said that 0 of 6 had passed it.

**Cause.** The first batch of slices closed after 10 s with no entry. ACME made its reason from the verdicts, from which lapsed yeses are dropped.

**Fix.** Those 10 s count only while every leaver is reachable, until five minutes after the close. Such an order gives the status's own reason.

**What failed.** At first only the five minutes of lingering ended that wait. They are counted in memory, so a model-run test of the fix found that restarts could hold the close up for over ten minutes. `TestRestartsDoNotProlongTheWaitForALeaver` failed.

**Test.** `TestTheFirstBatchWaitsForALeaverThatIsLate` failed, and the finder's script passes. The order's reason has no test.

**Cost.** If a leaver is dead and a held request is stuck, the upgrade pauses issuance for five minutes more.

**Left.** A leaver that comes after that still loses them. It cannot be told from a dead one, the batch is due within ten minutes, and its key counts in no later batch.

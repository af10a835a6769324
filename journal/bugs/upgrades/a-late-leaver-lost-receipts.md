# A leaver that upgraded 15 s late lost receipts

**Found by** a model-run test of upgrades. Five had passed a request and an order, and one of them was in its last batch. Both were rejected, and the order said that 0 of 6 had passed it.

**Cause.** The first batch of slices closed after 10 s with no entry. ACME made its reason from the verdicts, from which lapsed yeses are dropped.

**Fix.** Those 10 s do not count while a request [awaits a leaver](a-dead-leaver-stalled-the-first-close.md). Such an order gives the status's own reason.

**What failed.** At first any stuck request made the batch wait for any absent leaver, and restarts renewed the wait. Ending it five minutes after the close was undone: after any longer pause, a leaver that is 15 s late would lose receipts again.

**Test.** `TestTheFirstBatchWaitsForALeaverThatIsLate` failed, and the finder's script passes. The order's reason has no test.

**Cost.** If a leaver is dead and a held request could be issued with its yes, the upgrade pauses issuance for five minutes more.

**Left.** A leaver that is over five minutes late still loses them: `TestKnownBugALeaverThatIsOverFiveMinutesLateMissesItsBatch`. It cannot be told from a dead one, the batch is due within ten minutes, and its key counts in no later batch.

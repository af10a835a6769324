# A lost or damaged table lost its orders, and stopped the door's writes

**Found by** a model's review of the orders' store. One bad block lost up to 25 of 1,000 unfinalized orders, and a lost table or a bad index all in its range. The door then stored nothing until it had copied the rest.

**Cause.** A table had no second copy, and Pebble cannot compact past damage.

**Fix.** Tables have [twins](../../decisions/twins-for-the-orders-log.md) too. Whoever meets damage has the file written again from its twin, and repeats its read. Logs and manifests are made good in the same way, and no longer by a copy of the whole store. On a full disk the twin's bytes stand in from memory. A commit is never repeated there, since it may append.

**Tests.** `TestALostTableLosesNoKeys` and `TestAnOrderIsStoredBesideADamagedTable` are the stories of two tests that were expected to fail. `TestOneDamagedFileLosesNothing` no longer excuses a table. `TestReadersThatMeetDamageGetEachKeyOnce` is new. `TestADamagedTableLosesNoOrder` and `TestDamageAfterAFailedWriteStopsNoLaterOne` bring back what the tests demanded before Pebble.

Four tests of damage that nothing can mend now harm or remove the twin too. Their demands are unchanged.

**A mistake in the fix.** A model-run test found that a commit which was syncing when a reader met the damage still set the folder aside, while the reader opened it again. In 2 of 600 tries the copy then had no order at all. That commit now fails and is repeated, and a store is frozen before it is copied: `TestDamageThatIsMendedDuringACommitIsNotThatCommitsError`.

That test also found that a table was not mended if its reads failed (`TestATableThatIsCutWhileOpenIsMended`), and that a kill at an opening dropped the tables' twins (`TestAKillBeforeAManifestsTwinLeavesTheTablesTheirs`). Both are fixed.

**Cost.** The store takes twice the disk, and so did [a lying door's credit](the-credit-left-out-the-twins.md). `BenchmarkOrders` at 400,000 orders, three runs each on 32 quiet cores, took 33.5 µs for one (32.5 to 37.4), against 30.8 (29.6 to 32.7) at `3e43c57d`. It left 390 bytes for each, against 176. Damage holds up the store's callers while every table is compared with its twin.

**Left.** An opening [remakes a missing twin](twins-were-never-synced-or-remade.md). With both copies damaged, the door copies what is left, as before: `TestKnownBugNoOrderIsStoredDuringASalvage`.

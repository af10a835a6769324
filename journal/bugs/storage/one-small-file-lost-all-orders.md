# One small file lost all of a door's orders

**Found by** a model-run test of backups and disks. Without the empty `marker.manifest.*`, ten ready orders got 404, their table was deleted, and nothing was said. A cut `OPTIONS-*`, a missing `marker.format-version.*` or one missing table lost them all too. A cut log or manifest silently gave older orders, or none.

**Cause.** Pebble makes a new store where it finds no marker, and takes a short log or manifest for a crash. The salvage opened the store just as the start had, and so failed in the same way.

**Fix.** No store is made beside tables or logs. Each log and manifest has [a twin](../../decisions/twins-for-the-orders-log.md). The salvage hides `OPTIONS-*`, makes up missing markers, reads a twin in place of its file, and goes on without a table that is missing.

**Tests.** `TestOneDamagedFileLosesNothing` deletes, empties, cuts and changes each file. `TestLongOrderIsWrittenOnceAndReadWhole` allows its bound once for the log and once for the twin: an order of 28 kB takes 94 kB in both. `TestDoorIsChargedForWhatItPutsOnTheDisk` leaves the twins out, since they do not grow with the store.

**Cost.** The log is written twice, and synced once. `BenchmarkOrders` at 200,000 orders took 36, 39 and 42 µs for one, against 33 and 34 at `3e43c57d`, on four cores of a busy machine. It left 114 bytes on disk for each, twins included, against 113.

Tables [got their twins later](a-lost-table-lost-its-orders.md).

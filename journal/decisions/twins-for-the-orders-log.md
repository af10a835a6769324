# A twin for each log, manifest and table of the orders

**Problem.** Pebble cannot tell damage at the end of a log, or anywhere in a manifest, from a crash. A test that cut those files got older orders or none, from a healthy door. An older order can revive a deactivated authorization, or free an order of its key.

| Option | Verdict |
|---|---|
| Store the last sequence number at an orderly stop | Misses every crash, and a cut manifest beside a whole log |
| Keep a mark of each file's synced length and checksum | Finds the damage. But nothing tells which keys the lost writes had, so one bad bit would cost every order |
| Keep that mark with a second copy of the bytes | **Chosen.** The copy takes the file's place, and no order is lost |
| Sync the copy too | Doubles a commit's time, to cover damage that comes with a power failure |
| Copy the tables too | Left out at first, since it doubles the store and its compactions. **Chosen** later: [a lost table lost its orders](../bugs/storage/a-lost-table-lost-its-orders.md) |

The twin is never synced. Its mark is written after the file's sync, so it is true whenever it reaches the disk. A twin is made only once its file's name is durable, and durably removed before that file is, so no power failure looks like damage. That costs two syncs of the folder for each 16 MiB.

A store of an earlier release has no twins, and gains them at its first opening. Twins that are older than the newest manifest are [what such a release has left](../bugs/storage/going-back-looked-like-damage.md), and are dropped. A copy of a running store may have a twin that is newer than its file. That is reported as damage, and mended from the twin.

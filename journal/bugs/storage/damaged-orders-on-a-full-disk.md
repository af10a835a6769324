# Damaged orders on a full disk ended the operator

**Found by** a model-run test of backups and disks. It exited with 1, and stayed down when room came five seconds later.

**Cause.** The salvage at the start must write, and its error ended the process.

**Fix.** The start tries again each second, and health says that the disk is failing.

**Tests.** `TestDamagedOrdersWaitForRoomOnTheDisk`.

**Cost.** None.

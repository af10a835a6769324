# A restored door took spent nonces again

**Found by** a model-run test of backups and disks. A door was stopped, copied, started, and restored within ten minutes. An old call got 200 again, and undid a confirmed change of the account's contact.

**Cause.** Only its age told a copy of `acme/nonces` from the original, and the counter went on from the saved number.

**Fix.** A stop leaves a random token both beside the file and in `/dev/shm`, and a start uses that up. Each nonce also has a random tag of the process that issued it, so no two lives issue the same one. A file with no token is not used. At first it was, as an earlier release's, so a backup from before the upgrade revived its nonces for ten minutes.

**What failed.** The first fix recorded when the file's inode had changed, which no copy keeps. A snapshot of the block device does, and nothing on that disk can tell.

**Tests.** `TestARestoredBackupTakesNoSpentNonce`, `TestASnapshotOfTheDiskTakesNoSpentNonce`, `TestABackupFromBeforeSealsTakesNoSpentNonce`.

**Cost.** The upgrade from `3e43c57d`, a reboot, a new container or a moved data directory between a stop and a start gives clients one `badNonce`. A snapshot that includes the machine's memory still brings its nonces back.
A data directory that is never started again leaves its one link in `/dev/shm` until a reboot.

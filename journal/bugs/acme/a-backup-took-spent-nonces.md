# A restored door took spent nonces again

**Found by** a model-run test of backups and disks. A door was stopped, copied, started, and restored within ten minutes. An old call got 200 again, and undid a confirmed change of the account's contact.

**Cause.** Only its age told a copy of `acme/nonces` from the original, and the counter went on from the saved number.

**Fix.** A second file records when the first one's inode changed, which no copy keeps. Each nonce also has a random tag of the process that issued it, so no two lives issue the same one. A file with no seal is an earlier release's, and is used.

**Tests.** `TestARestoredBackupTakesNoSpentNonce`.

**Cost.** Moving the data directory, or changing its owner, between a stop and a start gives clients one `badNonce`.

**Limit.** A snapshot of the block device keeps inodes. If it was taken while the door was stopped, and is started within ten minutes of that stop, nonces from before the stop are good once more. Nothing on that disk can tell. The inode number would not do in place of the time: a restored file often gets the same one.

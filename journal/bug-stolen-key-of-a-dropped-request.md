# The steps for a stolen key missed the key of a dropped request

**Found by** an independent test of the owner's tools. A request for a new key was interrupted, dropped by the next, and issued all the same. A thief could rebuild its certificate from the key in `keys/`, after the steps had succeeded.

**Cause.** `revoke --compromised DIR` went by the certificates in the directory, and that one was only in the log.

**Fix.** A request that is dropped unfinished is kept in `keys/`. `revoke` asks for its outcome, and revokes its key if it was issued.

**Test.** `TestAStolenSiteHasTheKeyOfADroppedRequestRevoked`, a drill.

**Cost.** `revoke` waits for the outcome of a request that was dropped in the last two periods, and may then need one more batch. Its other revocations do not wait.

**Limit.** There is no such record of a request that an earlier release dropped, or whose run failed after sending it, as on a full disk.

**Not taken.** Searching the log for each key in `keys/`: to show that one has no entry takes a reading of the whole log.

# After a pause of a lifetime, a held request had only one entry

**Found by** the model that made [the fix for shorter pauses](an-overdue-batch-was-a-short-entrys-last-chance.md). Five upgraded after seven closes, and entered the held requests. One of them never signed, and none got a certificate.

**Cause.** The mending ended with the request's lifetime, for two reasons. A status then says that the last chance has passed. And the core's index no longer has the entry.

**Fix.** The stamp follows the open batch until one has opened and closed on time after the entry, however late that is. A held request's status goes by its stamp. Its entries are looked up in all batches, as its status already was.

**Tests.** The case "late for a lifetime" of `TestAnOverdueBatchIsNotAShortEntrysLastChance`, `TestAnIndexThatBeginsAfterAHeldRequestsEntryFindsItOrCannotTell` and `TestAHeldRequestsLastChanceGoesByItsStamp`.
`TestAnOutageAfterTheFirstEntryCostsNoReceipt` wanted the first request to count no longer after five overdue closes, which was this bug. It now wants that after the punctual one.
On real operators, the request and the order now get certificates, with a crash and with a liar. A revocation must name both the old entry and the new ones.

**A mistake in the fix.** The index also forgets old revocations. A model-run test revoked a held request's certificate, and after nine closes without a quorum the request got new entries.
An old entry is now looked up in the newest window's lists, and one that has expired is never mended: `TestAHeldRequestsOldEntryIsNotTakenForUnrevoked`.

**Cost.** Signatures on old slices are not kept, so a complete entry can look short if a validator has gone since, and is then made again. `apply` is unchanged.
An ACME order cannot be checked again, so one whose checks are over 7¾ hours old is still not mended.

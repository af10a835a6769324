# The manual's `watch` called the owner's own key unknown

**Found by** an independent test that followed the site owner's manual.

**How it showed.** A site changed its key and revoked the previous certificate. The manual's `lantern watch` then exited with 1 until that certificate expired, which would hide a stranger's.

**Cause.** The command took the known keys from `certs/`, which a revoked certificate leaves.

**Tried, and undone.** The line read `keys/` too, which nothing leaves. An independent test of that change gave a thief the site's directory, and for a moment its web root. The thief got a certificate for a
retired key from `keys/`. The changed line called that key known and exited with 0, where the old line exits with 1. To hide a thief's certificate is worse than a false alarm.

**Fix.** `watch` knows entries as well as keys. A revoked certificate that leaves `certs/` is copied to `keys/`, and `watch --site` takes it for that one entry. The key of a certificate that is not revoked is known, as before.

**Test.** The drill `TestTheManualsWatchKnowsASitesOwnEntries` runs the manual's line, and then plays the thief.

**Entries that the site never had,** of a dropped request or of a revoked certificate's, stayed unknown. The site now notes each certificate's request in `keys/`. For an unknown entry with such a key, `watch` asks which entries those requests have, and believes three operators.
Trusting the key for the request's three batches was not taken: it would hide a thief who is quick. The tests are `TestASiteVouchesForAnEntryThatItNeverHad`, `TestTwoLiarsGiveARequestNoEntry` and the drill `TestAWatchKnowsADroppedRequestsEntryAndNoThiefs`.

**Cost.** One more synced file for each certificate. For such an entry, a call to each operator and up to 3 s, even with `--source`. If too few answer, the alarm stands.

**No cure** where the directory has no record: an ACME client's certificate that was never taken in, or its repeated entry, and what an earlier release did not note. The directory is then the same as if a stranger had ordered it.

The first test also found that `certbot certificates` calls every Lantern certificate's configuration invalid. That is certbot's check of a signature algorithm that it does not know, so [the manual](../../../docs/owners/acme.md) only says so.

**Siblings.** [A later review](../../reviews/review-of-the-readers-fixes.md#found) found the same with an unfinished request, and with `--follow` after a change of key. Both are fixed.

# The manual's `watch` called the owner's own key unknown

**Found by** an independent test that followed the site owner's manual.

**How it showed.** A site changed its key and revoked the previous certificate. The manual's `lantern watch` then exited with 1 until that certificate expired, which would hide a stranger's.

**Cause.** The command took the known keys from `certs/`, which a revoked certificate leaves.

**Tried, and undone.** The line read `keys/` too, which nothing leaves. An independent test of that change gave a thief the site's directory, and for a moment its web root. The thief got a certificate for a
retired key from `keys/`. The changed line called that key known and exited with 0, where the old line exits with 1. To hide a thief's certificate is worse than a false alarm.

**Fix.** `watch` knows entries as well as keys. A revoked certificate that leaves `certs/` is copied to `keys/`, and `watch --site` takes it for that one entry. The key of a certificate that is not revoked is known, as before.

**Test.** The drill `TestTheManualsWatchKnowsASitesOwnEntries` runs the manual's line, and then plays the thief.

**Still unknown,** since the site never had them: a certificate of an ACME client's that was never taken in, and a second entry of a revoked certificate's request. One that left `certs/` under an earlier release has no copy.

The first test also found that `certbot certificates` calls every Lantern certificate's configuration invalid. That is certbot's check of a signature algorithm that it does not know, so [the manual](../../../docs/owners/acme.md) only says so.

**Siblings.** [A later review](../../reviews/review-of-the-readers-fixes.md#found) found the same with an unfinished request, and with `--follow` after a change of key. Both are fixed.

# The manual's `watch` called the owner's own key unknown

**Found by** an independent test that followed the site owner's manual.

**How it showed.** A site changed its key and revoked the previous certificate. The manual's `lantern watch` then exited with 1 until that certificate expired, which would hide a stranger's.

**Cause.** The command took the known keys from `certs/`, which a revoked certificate leaves.

**Open.** `TestKnownBugTheManualsWatchCallsAnOwnKeyUnknown` runs the manual's line. The same alarm is raised by a key of an ACME client's that the site never took in.

**Tried, and undone.** The line read `keys/` too, which nothing leaves. An independent test of that change gave a thief the site's directory, and for a moment its web root. The thief got a certificate for a
retired key from `keys/`. The changed line called that key known and exited with 0, where the old line exits with 1. To hide a thief's certificate is worse than a false alarm.

**What a fix needs.** `watch` knows keys, and would have to know entries: an old key is the owner's only in the entries that the owner ordered.

The first test also found that `certbot certificates` calls every Lantern certificate's configuration invalid. That is certbot's check of a signature algorithm that it does not know, so [the manual](../docs/acme.md) only says so.

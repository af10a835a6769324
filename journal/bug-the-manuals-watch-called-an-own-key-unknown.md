# The manual's `watch` called the owner's own key unknown

**Found by** an independent test that followed the site owner's manual.

**How it showed.** A site changed its key and revoked the previous certificate. The manual's `lantern watch` then exited with 1 until that certificate expired, which would hide a stranger's.

**Cause.** The command took the known keys from `certs/`, which a revoked certificate leaves.

**Fix.** It reads `keys/` too, which nothing leaves.

**Test.** `TestTheManualsWatchKnowsTheKeyOfARevokedCertificate`, which runs the manual's line.

**Cost.** The command reads private keys, so only the site's owner can run it as written. It does not help a site whose key never was in its directory.

The same test found that `certbot certificates` calls every Lantern certificate's configuration invalid. That is certbot's check of a signature algorithm that it does not know, so [the manual](../docs/acme.md) only says so.

# An ordinary certificate in `cert.pem` stopped being served

**What happened.** The proxy served a site's ordinary `cert.pem` until the first `lantern request` there. That moved it to `previous.pem`, which the proxy passes over, so every stock client lost the site with no warning.

**Fix.** The request first copies it, with its key, to `ordinary.pem`. To refuse the directory would have broken owners who replace another CA's files in place.

Two siblings were silent too. A folder with only `site.crt` and `site.key` is now a fault that says what to do, and `--to` refuses a port that cannot exist.

**Tests.** `TestAnOrdinaryCertificateInCertPEMIsStillServed`, `TestAFolderWithOnlyUnreadCertificatesIsReported` and `TestBadSettings` each failed before.

# One operator could take a certificate's standalone form away

**Found by** an independent test of the core. A liar skipped one window's signature, so a request that needed it was entered again. It signed the next window, and every operator went back to handing out the first entry.

**Cause.** The certificate was that of the first entry that verifies. A signature on any later window does for that, but a standalone form needs five on the entry's own.

**Fix.** The first entry with those five is preferred.

**Tests.** `TestTheCertificateIsOfAnEntryWithAStandaloneForm`.

**Cost.** None.

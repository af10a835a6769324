# `request` and `install` stopped at a fault in `certs/`

**Found by** a reading of the owner's tools, which suspected a file that cannot be read. That does not show: it is passed over with a warning.

**How it showed.** In a test, a revoked certificate's file could not be renamed. Both commands failed at once, and left it in `server.pem`. `renew` went on.

**Cause.** They stopped at any error from `certificates`, which also writes.

**Fix.** Like `renew`, they stop there only if the site has no certificate. Otherwise they serve the new one, reload, and then fail with that error.

**Test.** `TestAFaultAmongTheKeptFilesStopsNoNewCertificate`.

**Cost.** `request` reports such a fault only after its batch, and not at all if its order fails.

# The proxy resumed a revoked certificate's session

**Found by** a model-run test of the proxy. After `lantern stolen`, each returning Go client failed once.

**Cause.** A ticket was taken without asking the selector.

**Fix.** `Selector.TLSConfig` puts a digest of the site's certificates into each ticket, and declines it once they differ.

**Tests.** `TestNoSessionOutlivesItsCertificate`.

**Cost.** Each change to a site's certificates costs its visitors one full handshake.

**First try.** The digest was taken as the ticket was made. A change in the middle of a handshake then gave the old session a new digest, and the test failed 2 runs of 8 under the race detector. **Second try.** It was taken in `GetConfigForClient`. A model-run test showed that `ClientAuth` on a clone of the config was then ignored. Now a ticket from within ten seconds of a change is declined too: `TestAChangeDuringAHandshakeEndsItsSession`.

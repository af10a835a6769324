# A site's stalled order kept its compact form from its server

**Found by** a model-run test of the fixes to the owner's tools. With three operators down, nginx kept the standalone form for the whole run.

**Cause.** [A reload waits for the order](reload-ran-twice.md) unless the certificate is bad, and a standalone form did not count as that.

**Fix.** It counts, once `server.pem` has a compact one.

**Tests.** `TestAStalledOrderHoldsBackNoCompactForm`.

**Cost.** Such a run reloads twice.

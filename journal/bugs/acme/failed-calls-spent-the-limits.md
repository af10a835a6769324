# Failed finalizes of one order spent a domain's whole limit of certificates

**Found by** a model-run test of ACME orders. The door's disk was full, and the client repeated its call as the 503 asked. Call 501 got 429, with no certificate issued.

**Cause.** Finalize charged before it stored the order, and refunded nothing. A new order did the same.

**Fix.** Both refund what they have charged if a later charge or the disk refuses the call.

**Tests.** `TestAFinalizeThatTheDiskRefusesCostsTheDomainNothing`.

**Cost.** None.

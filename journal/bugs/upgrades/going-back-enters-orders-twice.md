# Going back to `3e43c57d` entered other doors' ACME orders twice

**Found by** a model-run test of [the kept requests](../../decisions/who-owes-an-order-its-certificate.md).

**Cause.** An endorser marked a request that it kept for another door as a door marks its own. That release submits each marked request at its start.

**Fix.** Those have a mark of their own, which it does not read. Marks that `8ae4f6ed` wrote are still read, and end with their orders.

**Tests.** A unit test checked the mark. Of seven real operators with `instant = false`, one went back while ten orders waited for the close. They got 20 entries before the fix, and 10 after it. Nothing else about going back was tried.

**Cost.** An operator that goes back to `8ae4f6ed` does not mend the orders that it had kept.

**Since then.** No earlier release opens the data directory, so all requests have one mark again. Both kinds are still read.

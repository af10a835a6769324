# One door could answer a renewal with the site's old certificate

**Found by** a model-run test with one lying door. `renew --force` said renewed, with the entry whose revocation had just been acknowledged.

**Cause.** An entry does not name its request, and the client compared only batches.

**Fix.** An order has the index that its answer must exceed. A lower one is that door's failure. So is a certificate that it has padded with signatures.

**Tests.** `TestOneDoorSpoilsNoOrder`.

**Cost.** One more field in `pending.json`. A program that uses `Order` must set `After` to have this protection.

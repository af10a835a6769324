# One door that said pending held a resumed request for a whole period

**Found by** a model-run test with one lying door. All the others called it expired.

**Cause.** Only its door knows of a request that is being checked, so that word counted for as long as the request did.

**Fix.** Against the others it counts for five minutes while the request is sent, and five more while it is awaited.

**Tests.** `TestOneDoorSpoilsNoOrder`.

**Cost.** A request that an honest door finishes later than that is replaced, and may leave an unused certificate.

**Left.** At a period of under ten minutes nothing changes. A bound that shrinks with the period was not taken, since checks take no less time there.

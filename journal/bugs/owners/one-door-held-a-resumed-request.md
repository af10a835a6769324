# One door that said pending held a resumed request for a whole period

**Found by** a model-run test with one lying door. All the others called it expired.

**Cause.** Only its door knows of a request that is being checked, so that word counted for as long as the request did.

**Fix.** Against the others it counts until five minutes after the request's expiry, when the last honest door could have taken it. A first fix counted five minutes from when the client heard it, once while sending and once while waiting, so a liar still held every such request for ten.

**Tests.** `TestOneDoorSpoilsNoOrder`, `TestOneDoorsPendingHoldsUpNoResumedRequest`.

**Cost.** A request that an honest door finishes later than that is replaced, and may leave an unused certificate.

**Left.** Within those five minutes a liar looks like an honest door that is finishing. A bound that shrinks with the period was not taken, since checks take no less time there.

# An RSA key that a worker had passed stayed passed after its dismissal

**Found by** [a model's review](../../reviews/validation-and-the-proxy-read.md).

**Cause.** The core remembers keys that passed the test for primes, and not on whose word.

**Fix.** It forgets them all whenever a checker goes. A pass is noted as it arrives, so none can follow the dismissal.

**Tests.** `TestAWorkersWordForAKeyLeavesWithIt`.

**Cost.** After a worker's link ends, each RSA key is tested once more.

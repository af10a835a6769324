# A listed RSA key with an unusual exponent left its usual form free

**Found by** a model's reading of the threat model. Only `5c28eba` and `e9294e5` certified such keys.

**Cause.** A list has the key's hash, which shows nothing of its modulus.

**Tried, and undone.** Listing both in `apply` would give a mix of releases two heads. So in 88405302 each operator that passed such a listing sent a second request, which listed the usual form and had the owner's request for its proof.

Its unit test passed. A model-run test on real processes showed that it did nothing, in three of three runs: a check keeps a request without its proof, and the test had called the judge directly.
A build that kept the proof did list the usual form, while nobody interfered. By reading, that is not enough. Verdicts go by a request's ID, which does not cover the proof, and the thief has the private key. He can send the same ID first with a plain signature, and leave a final no for it.

The owner's request cannot name both either: `3e43c57d` does not parse one that lists another key than its signer's.

**Fix.** From [version 1 of the rules](../../decisions/versioned-rules.md), `apply` lists the usual form, as it does the negated point.

**Test.** `TestAListedRSAKeyBarsItsUsualForm`.

**Cost.** None. A key that was listed before the upgrade still has only its own hash listed; the operators' decision can add the other.

# A listed RSA key with an unusual exponent leaves its usual form free (open)

**Found by** a model's reading of the threat model. Only `5c28eba` and `e9294e5` certified such keys.

**Cause.** A list has the key's hash, which shows nothing of its modulus.

**Tried, and undone.** Listing both in `apply` would give a mix of releases two heads. So in 88405302 each operator that passed such a listing sent a second request, which listed the usual form and had the owner's request for its proof.

Its unit test passed. A model-run test on real processes showed that it did nothing, in three of three runs: a check keeps a request without its proof, and the test had called the judge directly.
A build that kept the proof did list the usual form, while nobody interfered. By reading, that is not enough. Verdicts go by a request's ID, which does not cover the proof, and the thief has the private key. He can send the same ID first with a plain signature, and leave a final no for it.

The owner's request cannot name both either: `3e43c57d` does not parse one that lists another key than its signer's.

**Left to try.** List the usual form in `apply`, as the negated point is, between releases that refuse each other. The operators' decision lists both forms of a whole key already.

**Test.** `TestKnownBugAListedRSAKeyLeavesItsUsualFormFree`.

**Cost.** None. It can happen only while a certificate of those two releases is live.

# A key hash in `blocked_keys` barred one form of the key

**Found by** a review of the rules for keys, and shown by an independent test of validation: with the hash of a modulus under exponent 65539 listed, it was certified under 65537.

**Cause.** The documents had operators list the hash of the whole key, which does not show the modulus.

**Fix.** `lantern inspect` prints `Block as`, the hash of the modulus or x coordinate, and the documents have operators list that. A listed key hash also bars the negated point, and every exponent if its own is 65537.

**A limit of the threat model.** The hash of a key with another exponent bars only that one. No new certificate has such a key.

**Why there is no cure.** The line is SHA-256 of the modulus and an unknown exponent. It shows neither, so the only test of a new modulus is to hash it under each exponent that was ever allowed: about 2^30 hashes for each request.
The log has only the same hash, and a key that never had a certificate is nowhere. Nor can such lines be refused, since they look like any other. A new format could put a hash of the modulus in each entry, but only for keys that no longer have such exponents.

**Tests.** `TestTheLineToBlockBarsEveryExponent`, `TestAKeyHashBarsItsKeyInAnotherForm`. `TestAKeyHashBarsOnlyItsOwnExponent` shows the limit.

**Cost.** One more parse and hash for each key on a curve.

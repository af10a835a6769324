# A listed hash of an RSA key with the exponent 3 left its modulus free

**Found by** a model's reading of [the documented limits](../../reviews/limits-tried-again.md). Whoever has such a key can use its modulus with 65537, and `blocked_keys` did not match that.

**Cause.** A key's hash covers its exponent. The list was searched only for the request's own, and for 65537.

**Fix.** It is also searched for 3, 17, 35, 37 and 257.

**Test.** `TestAKeyHashWithACustomaryExponentBarsItsUsualForm` failed before.

**Cost.** 25 µs for each RSA key, at an operator that has a list.

**What is left.** Any other exponent: `TestAKeyHashBarsOnlyItsOwnExponent`. The `Block as` line bars all.

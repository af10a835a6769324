# `renew` served a certificate whose negated key was listed

**Found by** a second independent test of the owner's tools. Verifiers refused `server.pem`, and `renew` exited with 0.

**Cause.** It looked up only the hash of the key itself.

**Fix.** `compromised` tests the negated point too, and both judging a certificate and choosing a key use it.

**Test.** `TestRenewReplacesAKeyWhoseTwinIsListed`.

**Cost.** A key is parsed once more while any key is listed.

# One flipped bit in certs/ was copied over a sound server.pem

**Found by** an independent test of the owner's tools. `renew` reloaded the server with a certificate that did not verify, or a broken key, and exited with 0.

**Cause.** A kept file had only to parse.

**Fix.** Its key must be its certificate's, its name must fit, and both forms are verified. A damaged one is repaired from `cert.pem` or `server.pem`, or fetched again.

**Test.** `TestADamagedCopyIsNotServed`.

**Cost.** The standalone form is verified at each run only if it has no second copy to compare with.

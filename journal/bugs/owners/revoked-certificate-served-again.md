# A run that reached no operator put a revoked certificate back in service

**Found by** an independent test of the owner's tools. `renew` had fallen back on an older certificate. The next run found the network down, wrote the revoked one into `server.pem`, and exited with 0.

**Cause.** A revocation was known only from the run's own window.

**Fix.** A `.revoked` file in `certs/` takes the certificate's place. A run with no window leaves a good `server.pem` alone.

**Test.** `TestARevocationIsRemembered`, `TestRandomLife`.

**Cost.** A host that reaches no operator moves `server.pem` on only in the old certificate's last day.

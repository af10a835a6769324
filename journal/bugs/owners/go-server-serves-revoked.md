# A Go server went on serving a revoked certificate

**Found by** an independent test of the owner's tools. `server.pem` had moved to the older certificate, but `Selector.Watch` presented the revoked newest. So did `cert.pem` and `standalone.pem`.

**Cause.** The newest certificate always stayed in `certs/`.

**Fix.** A revoked one gets a `.revoked` file, and its forms get names that `Watch` does not read. The first fix deleted them, though `certs/` is to have them until there is a successor. `cert.pem` and `standalone.pem` fall back on a good certificate for the same key.

**Test.** `TestARevocationIsRemembered`, `TestARevokedCertificateStaysUntilItHasASuccessor`.

**Cost.** If the older certificate has another key, `cert.pem` stays revoked until the successor comes, since it must match `key.pem`.

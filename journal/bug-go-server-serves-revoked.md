# A Go server went on serving a revoked certificate

**Found by** an independent test of the owner's tools. `server.pem` had moved to the older certificate, but `Selector.Watch` presented the revoked newest. So did `cert.pem` and `standalone.pem`.

**Cause.** The newest certificate always stayed in `certs/`.

**Fix.** A revoked one becomes a `.revoked` file, which `Watch` does not read. `cert.pem` and `standalone.pem` fall back on a good certificate for the same key.

**Test.** `TestARevocationIsRemembered`.

**Cost.** If the older certificate has another key, `cert.pem` stays revoked until the successor comes, since it must match `key.pem`.

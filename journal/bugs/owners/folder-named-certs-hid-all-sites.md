# One file in `sites/certs/` dropped every site

**Found by** a model-run test of the proxy. All handshakes failed, and nothing was logged.

**Cause.** A directory with files in `certs/` passed for one site, whose other folders were ignored.

**Fix.** Only `certs` and `keys` are left out, as in `renew`.

**Tests.** `TestAFolderNamedCertsHidesNoSite`.

# One file in `sites/certs/` dropped every site

**Found by** a model-run test of the proxy. All handshakes failed, and nothing was logged.

**Cause.** A directory with files in `certs/` passed for one site, whose other folders were ignored.

**Fix.** It is a site only if `lantern` has named a file there. Even then, a folder with its own `renewal.toml` is read. A first version read all folders, and a model-run test showed that a site's `certs.bak` then put a revoked certificate into service.

**Tests.** `TestAFolderNamedCertsHidesNoSite`, `TestABackupInASiteIsNotServed`.

**Cost.** A folder within a site is served only if it has its own `renewal.toml`.

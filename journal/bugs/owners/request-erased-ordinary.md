# `request` erased `ordinary` from `renewal.toml`

**Found by** a model-run test of a site's directory. The owner wrote that one line, as the proxy advises, and the next step of the manual took the site down.

**Cause.** The setting was carried over only from a file that parsed as whole settings.

**Fix.** It is read as the proxy reads it. A file that mentions it and is not TOML stops the request. Any file that is not as `lantern` wrote it is kept under another name before it is replaced.

**Tests.** `TestARequestKeepsWhatTheOwnerHasWritten`.

**Cost.** A damaged file that mentions `ordinary` stops `request` until it is mended, and edited files leave copies.

# A self-signed or staging certificate passed for a site's ordinary one

**Found by** [a model's reading](../../reviews/validation-and-the-proxy-read.md) of the proxy. Visitors that announce nothing got it, even beside an older one from a real CA.

**Cause.** Every other CA's certificate ranked alike. The proxy also ignored a misspelt `ordinary`.

**Fix.** One that is self-issued, or from Let's Encrypt's staging, comes after all others that are in date, with a line in the log, unless it is in `ordinary.pem` or `ordinary` lists it. A first version passed over `ordinary.pem` too, and any issuer with "staging" in its name. A model-run test showed that to take working sites down. Any unknown list in `renewal.toml` is a fault.

**Tests.** `TestAPlaceholderIsNoOrdinaryCertificate`, `TestAMisspeltListOfFilesIsReported`.

**Not taken.** Checking against the system's roots would pass over a private CA that the site's visitors trust. So a test CA with a plain name still counts as ordinary.

**Cost.** An owner who wants a self-signed certificate served before others must name it `ordinary.pem`, or list it.

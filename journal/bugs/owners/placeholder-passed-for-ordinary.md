# A self-signed or staging certificate passed for a site's ordinary one

**Found by** [a model's reading](../../reviews/validation-and-the-proxy-read.md) of the proxy. Visitors that announce nothing got it, even beside an older one from a real CA.

**Cause.** Every other CA's certificate ranked alike. The proxy also ignored a misspelt `ordinary`.

**Fix.** One that is self-issued, or whose issuer's name says staging or fake, comes after all others that are in date, unless `ordinary` lists it. Any unknown list in `renewal.toml` is a fault.

**Tests.** `TestAPlaceholderIsNoOrdinaryCertificate`, `TestAMisspeltListOfFilesIsReported`.

**Not taken.** Checking against the system's roots would pass over a private CA that the site's visitors trust. So a test CA with a plain name still counts as ordinary.

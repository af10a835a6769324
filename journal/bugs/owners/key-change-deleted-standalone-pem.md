# A change of key deleted `standalone.pem`

**Found by** a model-run test with nginx. A renewal was resumed after a close that one of its five validators missed. `renew` exited with 0, and nginx could not start again.

**Cause.** The key changed although the new certificate had no standalone form, and a file with no contents was removed.

**Fix.** The old pair stays while it is good. Once it is revoked, stolen or nearly over, `standalone.pem` gets the compact form, with a warning, and is never removed. Also, one certificate that lacked a signature stopped all sites' standalone forms for five minutes. Now only a lack of sources does.

**Tests.** `TestACertificateWithNoStandaloneForm`.

**Cost.** A change of key can be put off until the old certificate is nearly over, and `standalone.pem` may then have a form that needs a recent view.

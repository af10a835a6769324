# An installed site in the ACME client's own folder served what did not verify

**Found by** an independent test of the owner's tools. The client's `cert.pem` was also the site's. A bad one was served a day later, with exit status 0.

**Cause.** It was kept as a loose certificate before the installed site's checks ran.

**Fix.** The client's file is only ever taken in by those checks, and never written. Each run also verifies what `certs/` has. `install` refuses the other files that `lantern` writes.

**Test.** `TestALooseCertificateIsChecked`.

**Cost.** One proof is checked for each kept certificate at each run. Refusing the directory was rejected, since sites that were installed so must go on renewing.

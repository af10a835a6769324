# A rebuilt certificate for a stranger's name was served

**Found by** an independent test of the owner's tools. `rebuild` without `--name` found another name's certificate for the site's key, and `renew` put it in `server.pem`.

**Cause.** Any newer `cert.pem` was kept unchecked, and the needed names came from the newest certificate.

**Fix.** A loose `cert.pem` must verify and have the site's names and key. The names come from the settings. `rebuild` prints the names, and the manual gives `--name`.

**Test.** `TestALooseCertificateIsChecked`.

**Cost.** A loose certificate is taken in only by a run that has a window.

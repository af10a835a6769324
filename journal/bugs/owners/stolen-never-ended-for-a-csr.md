# `stolen` never finished for a `--csr` site

**Found by** a model-run test of `lantern stolen`. After the owner had done all that it said, it told them to revoke the new certificate.

**Cause.** The note had only private keys that the directory held.

**Fix.** It also has the public keys of the other live certificates. A run that resumes names only those, and a CSR for a new key is taken at once.

**Tests.** `TestARecoveryThatResumes`.

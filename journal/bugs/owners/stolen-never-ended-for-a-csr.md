# `stolen` never finished for a `--csr` site

**Found by** a model-run test of `lantern stolen`. After the owner had done all that it said, it told them to revoke the new certificate.

**Cause.** The note had only private keys that the directory held.

**Fix.** It also has the public keys of the other live certificates. A run that resumes names only those, and a CSR for a new key is taken at once.

**Tests.** `TestARecoveryThatResumes`.

**A mistake in the first fix.** A model-run test showed the stolen key passing for a new one, if its certificate had expired or an earlier release had written the note. The note now has the recorded CSR's key too, and an older note clears no key.

**Cost.** A larger note. A recovery that an earlier release began cannot clear a CSR's key.

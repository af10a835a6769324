# A resumed `stolen` ended before the compact form

**Found by** a model-run test of `lantern stolen`. It exited with 0 while `server.pem` had a form that no browser takes.

**Cause.** It waited for the close only if that same run had listed a key.

**Fix.** It also waits whenever a site serves a new certificate with no compact form.

**Tests.** `TestARecoveryThatResumes`.

**Cost.** A resumed run can last until the close, up to a period.

# After an expiry or a revocation, `renew` left browsers out until its next run

**Found by** a model-run test of the owner's manual. It exited with 0 while `server.pem` had a form that no browser takes.

**Cause.** It waited for the close only while the old certificate was still served.

**Fix.** It also waits if it has just replaced a compact form by a standalone one.

**Tests.** `TestALateRenewalLocksNoBrowserOut`.

**Cost.** Such a `renew` lasts until the close, and reloads the server before and after it.

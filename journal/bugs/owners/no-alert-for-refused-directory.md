# A refused directory never gave exit status 3

**Found by** an independent test of the owner's tools. After a `chown`, `renew` exited with 2 even when the certificate was revoked or had expired.

**Cause.** Urgency came from what the run had read, and it read nothing of a directory that it refused.

**Fix.** Every site ends in `leave`, which judges the served file and needs no lock, settings or trust. A run that cannot start does the same.

**Test.** `TestUrgencyGoesByWhatIsServed`, `TestRenewAlertsWithoutItsPolicy`.

**Cost.** One more reading of `server.pem` for each site.

# One slow `Date` kept an expired certificate in service

**Found by** a model-run test of the fixes to the owner's tools. `renew` reached one host, whose clock was a day slow.

**Cause.** [The test for a fast clock](fast-clock-moved-server-pem.md) believed all the sources that answered, however few.

**Fix.** It needs more of them than may be faulty.

**Tests.** `TestOneSlowSourceKeepsNoExpiredCertificate`.

**Cost.** A fast clock goes unnoticed in a run that reaches only two.

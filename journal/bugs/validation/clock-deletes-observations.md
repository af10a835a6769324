# A clock that was briefly ahead deleted every observation

**Found by** an independent test of storage. One operator's clock was 15 days ahead for two seconds. It then had no observation for any of 20 live certificates, and said nothing.

**Cause.** Pruning compared the wall clock with each batch's notAfter.

**Fix.** A file goes only when the clock and the newest published window both say that its last possible batch has expired.

**Test.** `TestKeptUntilTheCertificateExpires`. **Cost.** Observations are kept through an outage. Nothing else was tried.

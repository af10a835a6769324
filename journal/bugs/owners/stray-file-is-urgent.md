# A stray file made `renew` exit with 3

**Found by** a second independent test of the owner's tools. `renew sites/*` took in a README.

**Cause.** "Not a directory" counted as a certificate that cannot be read.

**Fix.** It counts as no certificate. The argument still fails, with 2.

**Test.** `TestAStrayFileIsNotUrgent`.

**Cost.** None.

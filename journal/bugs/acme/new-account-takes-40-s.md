# With no quorum, `newAccount` took 40 s to answer

**Found by** an independent test of ACME.

**Cause.** It made two rounds of 20 s each.

**Fix.** All the rounds of a call end 25 s after it began.

**Tests.** `TestNewAccountIsAnsweredInTimeWithNoQuorum`.

**Cost.** None.

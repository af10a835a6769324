# A server that was behind called a revoked certificate "Valid"

**Found by** an independent test of the status page, in Chromium. An operator and a mirror came back while the others were paused. Both showed a revoked certificate as valid, and a new one as not verifying.

**Cause.** The page doubted itself only when it heard nobody, and an operator always hears itself.

**Fix.** Once a batch is due, the page is behind unless three operators say that they lack it too: then no five have it.

**Test.** `TestAnOperatorThatIsCutOffDoesNotVouchForItself`. **Cost.** With five operators out of reach, the page cannot tell that any certificate is valid after the next close. Nothing else was tried.

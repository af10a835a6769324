# One site's hanging DNS hook kept every other site from renewing

**Found by** an independent test of the owner's tools. With one hook that hung, none of four web root sites sent a request.

**Cause.** One lock covered all solvers, nothing was sent until all had run, and a certificate was written only after its cleanup.

**Fix.** Each hook program has its own lane. A certificate is handed over before its cleanup, which stops at its first timeout. An abandoned request is cleaned up in the lane too.

**Test.** `TestSlowSolvers` in package `client`.

**Cost.** Another program can run beside a call that has taken a minute. Sites that share a program still wait ten minutes for each call that hangs, so their order is shuffled. Failing all of a program's calls after one timeout was rejected: one bad zone would then fail the others at every run.

# A host with nginx's stock rate limit had good requests rejected

**Found by** an independent test of validation. Behind `limit_req`, 14 of 200 sites were rejected, and none if it said 429.

**Cause.** nginx refuses with 503 and no `Retry-After`. That counted as an ordinary failure, so the operator did not slow down, and its own bursts used up all four attempts.

**Fix.** Every 503 is a request for a pause. The last of the 24 waits is longer, so that a site that is down has as long as before.

**Test.** `TestABare503IsARequestForAPause`. Three tests that used 503 for an ordinary failure now use 502.

**Cost.** A site that always says 503 gets 24 visits in place of four, and its owner hears why after the fourth. A worker must be upgraded to get the fix.

**Not taken.** Heeding a 503 only if its host has just passed another name: an operator remembers only 1,024 hosts, and a host's first answer may be a refusal.

# A host with nginx's stock rate limit had good requests rejected

**Found by** an independent test of validation. Behind `limit_req`, 14 of 200 sites were rejected, and none if it said 429.

**Cause.** nginx refuses with 503 and no `Retry-After`. That counted as an ordinary failure, so the operator did not slow down, and its own bursts used up all four attempts.

**Fix.** Every 503 is a request for a pause. The last of the 24 waits is longer, so that a site that is down has as long as before.

**Test.** `TestABare503IsARequestForAPause`, `TestASiteThatSays503HasAsLongAsAnother`. Three tests that used 503 for an ordinary failure now use 502.

**Cost.** A site that always says 503 gets 24 visits in place of four, and its owner hears why after the fourth. A worker must be upgraded to get the fix.

**Second fix.** An independent test of the first found that ten sites whose backends were down held their host's sound sites to four checks a second. The median ACME order took 21 s, against 0.6 s.
A limit lets a refused name through later, and a dead backend does not. So a bare 503 sets a host's pace only for 16 s after a refused name has passed there. The name itself waits and retries as before.

| One validator on a simulated clock | Every 503 counts | Only a name's first three | Only its first six | While refused names pass (kept) |
|---|---|---|---|---|
| 50 sites down: a sound challenge's mean time | 10 s | 20 ms | 10 s | 20 ms |
| A limit of 10 a second, and 500 challenges: failed; visits | 0; 2,591 | 171; 9,345 | 0; 2,640 | 0; 3,812 |
| A limit of 1 a second, and 1,000 requests: rejected; visits | 0; 4,839 | 68; 11,129 | 0; 5,814 | 0; 5,812 |

`TestSitesThatAreDownDoNotSlowTheirHost`, `TestAHostThatSays503AtItsLimitIsPaced`. It costs a limited host one more wave of visits. A site that comes back up between two attempts lets the others' 503s count for those 16 s.

**Not taken.** Heeding a 503 only if its host has just passed another name: an operator remembers only 1,024 hosts, and a host's first answer may be a refusal.

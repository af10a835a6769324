# The operators' decision gave up in an outage

**Found by** `ci/bare-quorum` on starved cores, which once broke `P4/not-revoked` and kept no record. On one core it did so again at 57a8f0d8, in both of two runs.

**Cause.** That rule has two halves: a revocation with a right is acknowledged, and one that is acknowledged is in that batch's list. The first had failed, and no answer was false.
The operators had no quorum for longer than a request's lifetime of 36 s. An owner's `Revoke` then signs a new request. `Enact` did not, and returned "too old, with no receipt yet".

**Fix.** `Enact` makes its requests anew, by the same rule as `Revoke`. A run in which the log never moves again still breaks the first half, beside `P3/gap`.

**Test.** `TestARevocationOutlastsAnOutage`. **Cost.** None.

# An operator that lacked the notice was no longer forgetful

**Found by** a model's reading of the code. No run lost a notice.

**Cause.** The runbook lets the next operator be restored once `lantern_forgetful` is 0. That waited for the log and the accounts, and not for the notice of early renewal. A large one is fetched apart from the polls, and can take minutes beside a slow peer. So restores in turn could lose it.

**Fix.** The operator is forgetful until a quorum has had no later notice than its own.

**Test.** `TestAnOperatorIsForgetfulUntilItHasTheNotice` failed.

**Cost.** Up to one more poll, 2 s, after a start.

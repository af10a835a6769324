# The page told owners to open a port that was open

**Found by** an independent test of the status page, with a redirect loop and with a site that answered 429.

**Cause.** Advice went by the problem's type alone. **Fix.** A refused redirect, and a status that may pass, have their own.

**Test.** `TestAdviceFollowsTheReason`. **Cost.** The page depends on the first words of two reasons. **Not taken.** New problem types, which released operators could not read.

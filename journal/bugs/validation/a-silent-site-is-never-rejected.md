# At a short period, a silent site was never rejected

**Found by** `scenarios/ci/smoke.toml`: seven silent sites were still being checked after five periods.

**Cause.** Four time-outs of half a period, and the waits between them, outlast a request. Its owner made a new one before any no was final, for ever. The old core had ended the wait at a close.

**Fix.** A job has a last call, a quarter of a period before its request expires, at which its passing no becomes final. It first has half a period and one retry, and a host that throttles starts no last call.

**Not chosen.** Having the door count passing noes near the end. A second door knows nothing of how long the site has failed, and would reject a good one at its first slip.

**Test.** `TestAPassingNoBecomesFinalAtTheLastCall`, `TestACheckEndsWhileItsOwnerCanStillCall`.

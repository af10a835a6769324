# A resolver that was down for 24 s was blamed on the sites

**Found by** an independent test of validation: about 30 noes "no answer in time" for five good requests, with every operator healthy.

**Cause.** The probe of each second failed, but its error was dropped while the resolver was trusted. So no outage was recorded, and lookups that timed out after it ended counted against their names.

**Fix.** Any failed probe ends the canary's rest, so the outage is recorded and excuses every lookup that began before its end.

**Test.** `TestASilentResolverIsNoticedWhileNothingFails`. **Cost.** None seen. Nothing else was tried.

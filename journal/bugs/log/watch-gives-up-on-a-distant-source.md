# `watch` gave up on a source that was working

**Found by** an independent test: a batch of 40,000 entries in an export 250 ms away. Every call was answered, and after 30 s `watch` exited with 2.

**Cause.** A run of 128 bundles had 30 s however well it went, and at an export that is 128 calls. Only "busy" earned a second round. So one 502, one 503 or one broken connection
anywhere in 5 GB ended a search too.

**Fix.** A read that got further goes on from there, whatever ended it. One that did not is tried five times over 15 s, unless the answer was wrong, forbidden or "pruned". From the second
round the time limit starts again while bytes arrive, for a large bundle on a slow link. `rebuild`, the Chromium profile and `revoke` read through the same function.

**Test.** `TestAWatchOutlastsALinksTroubles`. All four of its cases failed before.

**Not taken.** A limit by stalls from the first round: a source that drips at 10 kB/s could then keep a run for three minutes while a quick one stands by. The probes for pruned batches keep their single round, or each hole in an archive would cost 15 s.

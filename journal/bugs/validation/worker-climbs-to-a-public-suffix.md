# A worker took a `dns-persist-01` record at a public suffix

**Found by** a model-run test of validation. One account got certificates for other people's domains under a suffix that was newer than the release.

**Cause.** The checker worked out the top of its climb from its own list of suffixes. A worker's is the built-in one unless it is given another.

**Fix.** The core sends the registered domain with the step. A checker that gets none does not climb.

**Tests.** `TestACheckerClimbsOnlyAsFarAsItIsTold`.

**Cost.** A domain's bytes in each such step. Workers must be upgraded for it to hold.

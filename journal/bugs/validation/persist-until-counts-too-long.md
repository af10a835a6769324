# A `dns-persist-01` record counted for 15 minutes longer than promised

**Found by** a model-run test of validation.

**Cause.** The margin was the age of the oldest check that is endorsed, and left out the way from an endorsement to its slice.

**Fix.** The margin is the whole eight hours.

**Tests.** `TestDNSPersist01`.

**Cost.** None.

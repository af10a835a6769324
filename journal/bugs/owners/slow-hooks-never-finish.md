# With many DNS sites due, no request was ever sent in time

**Found by** an independent test of the owner's tools. Sixty sites got no certificate in 20 batches, while the hook added hundreds of records.

**Cause.** All requests were dated before the first hook ran, and sent after the last.

**Fix.** What is ready is sent each minute. A request that would be too old is replaced just before its own records go up.

**Test.** `TestSlowSolvers` in package `client`.

**Cost.** Such a replacement costs one more cleanup call for each name.

# revoke gave up in an outage, and the steps for a stolen key hid it

**Found by** an independent test of the owner's tools. After six periods without a quorum it exited with 1 in the background. The steps ended with 0, and the key was valid.

**Cause.** Every request counted towards the limit of three, and `wait` dropped the status.

**Fix.** Only requests with a receipt count, as for an order. The steps use `wait $!`.

**Test.** `TestARevocationOutlastsAnOutage` in package `client`.

**Cost.** Without `--timeout`, `revoke` waits for as long as the outage lasts.

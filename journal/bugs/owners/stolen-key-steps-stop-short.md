# The steps for a stolen key could leave the revoked certificate served

**Found by** an independent test of the fixes to the owner's tools. On a site that had used `--csr`, `revoke` revoked the served key, failed for the key that it lacked, and the last `renew` was skipped.

**Cause.** The steps took a failure to mean that nothing was revoked.

**Fix.** They renew either way, and then fail if `revoke` did. A bare `wait $!;` would hide that failure.

**Test.** `TestStolenKeyStepsGoOnAfterRevokeFails` runs the manual's lines.

**Cost.** One more line.

**Since then** [one command](../../decisions/stolen-keys.md) has replaced the steps, and `TestStolenCommand` their tests.

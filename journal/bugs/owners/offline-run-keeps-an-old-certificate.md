# A run that reaches no operator does not move `server.pem` on (by design)

**Found by** a review of the [rules for a site's directory](../../decisions/site-directory-rules.md). A certificate that is days old stays out of `server.pem`, until the one there has a day left.

**Cause.** Such a run cannot know whether the newer certificate has been revoked. So it changes nothing that it does not have to.

**Tried, and undone.** It moved on to a certificate whose standalone form verified by the policy alone, unless an earlier run had written down a notice for it.
An independent test of that fix revoked the newer certificate between two runs. The second put it in place of a working one, and exited with 0. That is worse than the bug.

**Why there is no cure.** A certificate can be revoked from any machine, so the run sees the same directory either way.

**Tried again, and undone again.** The second try argued that the older certificate is the likelier to be revoked. But staying costs only time, and moving can take a working site down.

**Tests.** `TestServerPEMMovesOnInTime` asserts that it stays, warns, and moves at the next run that reaches an operator. `TestARevocationIsRemembered` fails with either fix.

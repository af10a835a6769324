# Going back to `3e43c57d` and forth again looked like damage

**Found by** a model-run test of [the twins](../../decisions/twins-for-the-orders-log.md). No order was lost, but the folder was set aside, and health was 503.

**Cause.** That release deletes old logs, and leaves their twins. A twin with no file counted as a lost file.

**Fix.** Every opening makes a manifest. If the newest has no twin, the twins that are there are dropped.

**Tests.** `TestAReleaseThatKeepsNoTwinsDoesNoDamage`.

**Cost.** None.

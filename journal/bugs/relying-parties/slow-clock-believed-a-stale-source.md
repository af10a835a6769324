# With a slow clock, commands believed the first stale source

**Found by** a model-run test of clients against lying sources. `verify` took a revoked certificate in half of its runs, beside a current operator.

**Cause.** `Refresh` ended at the first view that was complete by the local clock.

**Fix.** It hears all named sources, or else three operators. They have two seconds from the first such view.

**Tests.** `TestASlowClockBelievesNoStaleSource`.

**Cost.** Two more small calls, and two seconds if a named source is silent.

# One site's stalled order kept another from its compact form

**Found by** a model-run test of the fixes to the owner's tools. With a DNS hook hanging, a revoked site had none after seven closes.

**Cause.** The second look came after all orders, and not at all if they had used up the run's time.

**Fix.** It gets half a period of its own. That alone failed, since the window was by then overdue and so was not fetched. The look still comes last: `TestKnownBugAStalledOrderDelaysAnotherSitesCompactForm`. A look beside the orders is left to try, and must share their budget of open files.

**Tests.** `TestAStalledOrderHoldsBackNoCompactForm`.

**Cost.** Such a run can last half a period longer.

The shipped unit passed `--timeout 3h`, which ends that last wait too. It now leaves the limit to the default, which is the same for the orders.

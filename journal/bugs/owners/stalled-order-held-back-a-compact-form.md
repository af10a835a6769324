# One site's stalled order kept another from its compact form

**Found by** a model-run test of the fixes to the owner's tools. With a DNS hook hanging, a revoked site had none after seven closes.

**Cause.** The second look came after all orders, and not at all if they had used up the run's time.

**Fix.** It gets half a period of its own. That alone failed, since the window was by then overdue and so was not fetched. The look also still came last, up to three hours late. It now runs beside the orders, as a wave of its own, and shares their count of locks.

**Tests.** `TestAStalledOrderHoldsBackNoCompactForm`, `TestAStalledOrderDelaysNoOtherSitesCompactForm`.

**Cost.** Such a run can last half a period longer. If stalled orders hold every lock, the look takes up to 32 of the spare files.

The shipped unit passed `--timeout 3h`, which ends that last wait too. It now leaves the limit to the default, which is the same for the orders.

# No alert saw 40,000 owners waiting in line

**Found by** a model-run test with real Prometheus, slow sites and `max_connections = 100`. After 12 minutes `lantern_backlog` had never passed 250, and health was 200.

**Cause.** `LanternValidationBacklog` is from before the line. A door gives turns only as the validators have room, so the queue is in the line, which no rule read.

**Fix.** `LanternLongLine` fires after ten minutes with over 1,000 in a door's line. That is far above the usual load, and longer than a burst lasts.

**Test.** A case in `deploy/alerts_test.yml`, which failed. In a minute of the finder's run, the rule was pending at all seven.

**Cost.** One more rule, which operators must load.

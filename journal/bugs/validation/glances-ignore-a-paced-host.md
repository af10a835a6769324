# Glances went on visiting a host that had asked for a pause

**Found by** [a model's review](../../reviews/validation-and-the-proxy-read.md).

**Cause.** A host's pace was looked at only when a glance was queued, and a glance's 429 was dropped with its other failures.

**Fix.** A 429 marks the host, and a glance looks at the pace again when it starts.

**Tests.** `TestAHostThatRefusesAGlanceGetsNoMore`: one visit, where there were ten.

**Cost.** That host's names wait for a socket.

**What is left.** A good site that needs over a second still waits behind silent ones. Until it answers it looks like them, and sockets are finite. `TestKnownBugASlowSiteWaitsWhileSilentOnesKeepComing` shows it.

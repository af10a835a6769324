# A watch that had no window slept for a minute

**Found by** a model-run check of a record against the promises. `watch --follow` started in an outage of 2 s, and listed a certificate after 57 s.

**Cause.** Its pause was cut to 10 s only if it knew of an open batch, and without a window it knows of none.

**Fix.** It is cut then too.

**Test.** `TestAWatchThatFollowsKeepsLooking`, after a start in an outage.

**Cost.** Sources that are down are asked every 10 s, and not every minute.

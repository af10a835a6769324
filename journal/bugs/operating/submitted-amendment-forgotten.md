# After a restart, an operator stopped telling of a submitted amendment

**Found by** a review of the status page. The amendment was still recorded at the close, but health and the page had dropped it.

**Cause.** Health had its own copy, in memory.

**Fix.** It asks the node, which has the amendment from its own lane.

**Tests.** The drill `TestASubmittedAmendmentOutlastsARestart`.

**Cost.** None.

# An operator said `pending` for requests whose batch it served

**Found by** independent tests of the clients' record and of storage. An operator that could not hear its peers called 10 of 10 settled requests pending, for as long as the cut lasted.

**Cause.** Its log follows the peers' public ports, and so passed its node. A status asked only the node.

**Fix.** While the log is ahead, what the node calls pending gets `tryLater`.

**Tests.** `TestNothingIsPendingAtANodeThatTheLogHasPassed`.

**Cost.** A call that comes in the moment of a publication may get `tryLater` too. An ACME order stays `processing` at such a door until the cut ends.

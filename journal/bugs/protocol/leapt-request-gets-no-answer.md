# A request whose door had leapt over its batch got no answer, and stayed in memory for good

**Found by** removing an excuse from the simulator's auditor, which withdrew such a request on its owner's behalf.

**Cause.** A door does not reject by an index with a gap, so it waited for the next batch to show more. But the index never reaches further back, and the request's lifetime is over.

**Fix.** The core ends it as `Forgotten`, which says neither included nor rejected. The auditor checks that this comes only after the lifetime, and only from a door whose index is short.

**Test.** `TestARequestIsNotRejectedByAnIndexWithAGap`, which used to expect the silence. Planted as `leapt-request-waits-for-ever`.

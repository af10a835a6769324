# An operator that came back was not asked for the names that it had missed

**Found by** a model-run test of ACME orders under faults, twice. Five operators passed 20 orders, and one died between its yes and its signature: 19 hung, with six healthy and every response up. And a rolling restart made an order of three names `invalid`, with never more than one operator down.

**Cause.** The door looked for more passers only on a timer, from finalize to the seal.

**Fix.** The machine's own review does it, from the first name that is missed until the order has its certificate or expires, and again after a restart. An operator that makes up its names counts for those still open, and its pass goes in the proof. While the operators are busy, only an order with under five sound passers asks.

**Tests.** `TestARollingRestartFailsNoOrderOfSeveralNames`, `TestADoorSeeksPassersForAnOrderWhoseEntryIsShort`. Three tests relied on a returning operator having no result while the responses were up. It now cannot see them there.

**Cost.** A site may get one more visit from each such operator after its response is down.

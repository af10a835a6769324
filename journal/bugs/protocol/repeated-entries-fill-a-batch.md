# One faulty operator filled a batch with repeated entries

**Found by** a model-run test with a mock traitor. It was the fifth validator of its own requests and signed no head, so each was entered three times. It took 4,000 of 4,000 entries, and no owner was served until the close.

**Cause.** The quota counted requests, and `capacity` counts entries.

**Fix.** A yes is charged once for each request and number of earlier entries, which is once for each entry that it can lead to.
Charging every repeat to its packer would let a liar spend honest doors' quotas, since they mend its orders. Charging the order's own door would let a liar spend them by repeating honest orders.
So mending another door's order draws on a room for that pair of doors, a 128th of a quota. A door whose quota is spent has the same room for its own. A liar can empty only rooms that have its number.

**Tests.** `TestRepeatedEntriesCannotFillABatch`, `TestADoorThatHasSpentItsShareCanMendAnEntry`.

**Cost.** Two liars can fill 90% of a batch, where 83% was believed. An honest door's repeats count against its quota.
At the least default capacity, a million, each door can mend about 1,900 of a dead door's orders in a batch.

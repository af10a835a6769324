# One faulty operator filled a batch with repeated entries

**Found by** a model-run test with a mock traitor. It was the fifth validator of its own requests and signed no head, so each was entered three times. It took 4,000 of 4,000 entries, and no owner was served until the close.

**Cause.** The quota counted requests, and `capacity` counts entries.

**Fix.** A yes is charged once for each request and number of earlier entries, which is once for each entry that it can lead to.
Charging every repeat to its packer would let a liar spend honest doors' quotas, since they mend its orders. Charging the order's own door would let a liar spend them by repeating honest orders.
The first fix therefore gave each pair of doors a room for mending, a 128th of a quota. A new test broke that: at a `capacity` of 4,000, six operators mended only 42 of a dead door's 99 orders.
So the order's own door does pay, but only once an entry can be known to be short, which with `instant = false` is after the close. The rooms serve before that, and when its quota is spent.

**Tests.** `TestRepeatedEntriesCannotFillABatch`, `TestADoorThatHasSpentItsShareCanMendAnEntry`, `TestADeadDoorsOwnQuotaPaysForItsMending`.

**Cost.** Two liars can fill 90% of a batch, where 83% was believed. An honest door's repeats count against its quota.
So do a liar's repeats of its orders: one if the liar outruns the signatures, and up to three for an entry that stays short.

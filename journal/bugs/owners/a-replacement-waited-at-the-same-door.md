# A replacement waited at the door that had held up its request

**Found by** `TestOneDoorsPendingHoldsUpNoResumedRequest`, whose limit was then raised from 10 s to 30 s. At 10 s it failed 28 runs of 30, each after 12 s.

**Cause.** A door said `pending` of a request that the others called expired. The new request went first to that door, and waited there again.

**Fix.** The client puts such a door last for ten seconds, as it does one that fails.

**Test.** The same, at 10 s. It passed 40 runs of 40.

**Cost.** An honest door at which a request has lapsed is passed over too.

# With a seat empty, a request that every operator refused was never rejected

**Found by** a model-run check of clients' records. After an eviction, a site whose CAA forbids this CA got `tryLater` from every door, and `lantern request` never ended.

**Cause.** With six operators a request is lost at the second final no, but a rejection needs three. The door gave it up before the third came.

**Fix.** A lost request stays pending until three have said no, or all that are up have answered.

One that just two of six refuse cannot be rejected: its door hears the same as from two liars about a good site. It was dropped with "too few operators have answered", which was false.
It now stays pending for ten minutes, with both reasons, which `lantern request` prints. It makes way at a full door.

**Tests.** `TestWithASeatEmptyADoorWaitsForTheThirdNo`.

**Cost.** None. The owner of such a request still waits until its client gives up.

**Fixed since.** Once all six have answered, two final noes give `rejected` with `so_far`, at once. [The decision](../../decisions/answers-that-do-not-guess.md) says why that is true even if both lie.

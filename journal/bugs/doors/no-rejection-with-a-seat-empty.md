# With a seat empty, a request that every operator refused was never rejected

**Found by** a model-run check of clients' records. After an eviction, a site whose CAA forbids this CA got `tryLater` from every door, and `lantern request` never ended.

**Cause.** With six operators a request is lost at the second final no, but a rejection needs three. The door gave it up before the third came.

**Fix.** A lost request stays pending until three have said no, or all that are up have answered.

**Tests.** `TestWithASeatEmptyADoorWaitsForTheThirdNo`.

**Cost.** None. A request that exactly two of six refuse is still not rejected, since both may be lying.

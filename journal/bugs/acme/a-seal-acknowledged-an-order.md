# An order that finalize had called `processing` was lost in an outage, or with its door's disk

**Found by** a model-run test of ACME orders under faults. The quorum was lost between the orders' seal and their slice. After two closes 19 of 19 were `invalid`. With no close, and the door back from a backup, 19 of 19 stayed `processing`.

**Cause.** After 25 s, finalize gave 200 for an order that had a seal. No disk has a seal, it is void after its batch, and only the door may pack a first entry.

**Fix.** Only a signed slice acknowledges, as at the native door. A sealed order gets 503, with its own sentence, and the door goes on with it.

Two other cures are unsafe. A seal that lasted would outlive the bounds that protect revocation and CAA. If any endorser could pack a first entry, liars could enter an order that had been called `invalid`, since an operator that has seen no stamp takes any.

**Tests.** `TestASealPromisesNothing`. It replaces `TestSlowFinalizeSaysProcessingOnlyOnceSealed`, which demanded the false promise.

**Cost.** If slices stall for over 25 s, the orders that were sealed just then get 503 and their stock clients exit. Those that would have polled for long enough used to get a certificate.

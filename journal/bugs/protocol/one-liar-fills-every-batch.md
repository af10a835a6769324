# One liar made every door say that the batch is full

**Found by** an independent test of the core, on real processes.

**How it showed.** The liar's lane held `capacity` junk requests, which it sent as their front door. No honest door gave a receipt, even for a revocation.

**Cause.** A parcel that a record names is taken whatever its door's quota. It was still charged to that door, and the doors' charges together say when a batch is full.

**Fix.** Only what fits the door's quota is an offer. The rest is taken for its lane, and charged to no door.

**Test.** `TestALiarsLaneDoesNotFillTheBatch`. **Cost:** none. A liar can still spend its own third of a batch on junk.

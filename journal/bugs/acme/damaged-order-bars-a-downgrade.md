# One damaged order barred the way back

**Found by** an independent test of the operator's tools. `lantern downgrade` failed for as long as the order was kept, though the operator ran.

**Cause.** It copied every sound order, and then returned the store's note of damage as its error.

**Fix.** The damaged order is left out, as it is for the running operator. Its owner's poll fetches it from the peers.

**Test.** `TestADamagedOrderDoesNotBarTheWayBack`. **Cost.** The command does not say that it left one out.

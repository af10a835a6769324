# A burst waited at finalize

**Seen.** On operators of four cores, 761 owners in `acme-hour`'s burst got 503 at finalize, after 25 s with no seal.

**Cause.** Turns followed the room at the validators. Nothing tied the orders that became ready at a door to the rate at which it got them sealed.

**Fix, at 9e5f4808.** [An order is ready only when it can be finalized](../../decisions/a-door-in-a-burst.md#an-order-is-ready-only-when-it-can-be-finalized).

**Test.** `TestABurstWaitsAtItsChallengesAndNotAtFinalize`.

# A full door closed connections that it had told clients to keep

**Found by** `acme-hour` at full size: 1,314 of 250,000 good owners exited after their receipts, at a poll or download that got no answer.

**Cause.** A second run logged each connection that the busiest door closed, and each call that failed there. All 129 failed calls were on connections that the door had
evicted as idle, after 1 to 20 s: 109 had carried a call, and 20 were spares in a proxy's pool. To close an idle connection races with its next call, however long it has been
idle, and clients do not repeat a POST. Yet idle connections mostly had under 6% of the budget, so closing them gained little. Whether to keep a connection was also settled
when its call began, which could be 20 s before the answer.

**Fix.** Once a connection has carried a POST, each answer either says `Connection: close` or reserves its place until the next call. Reserved places have three sixteenths
of the budget, and are never evicted. A proxy's idle connection gets a place, if one is left, where it would be evicted.

| Option | Judgement |
|---|---|
| A longer grace | Most victims had been idle for over 5 s. It also lets a smaller silent crowd keep the listener full |
| Close after every POST | No race, but a handshake for each of an order's 20 calls, at all times |
| Reserve when the call begins | In a burst, calls in progress would have all the places, and the rest would reconnect when CPU is shortest |
| **Reserve from the answer to the next call** | Chosen |

**A bug that the fix caused.** An independent test of it filled the places and then held status calls. Those could still take eleven sixteenths, so no room was left to accept,
and new clients waited for 27 s. Reserved places now count as in use when a call asks to be held (`TestHeldCallsLeaveRoomBesideReservedPlaces`).

**Tests.** `TestAConnectionThatWasKeptAfterAPostOutlastsACrowd` is the small twin. `TestAProxysUnusedConnectionOutlastsABurst`, `TestAReservedPlaceIsGivenBack` and
`TestOneAddressReservesFewPlaces` cover the rest. `TestNewConnectionDisplacesNoneThatHasJustComeButOneSourcesCrowd` now has more silent connections from its proxy than there are places.

At 545b1e0, one run at full size cut off no owner.

**Cost.** Beyond about 2,000 idle clients, or 180 connections from one address, a client that posts makes a new connection for each call. A dozen addresses can take all
the places, and so cost everyone a handshake for each call, and held calls three sixteenths of the budget. A new connection that stays silent for a second at a full listener is still closed.

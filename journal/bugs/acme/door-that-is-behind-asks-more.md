# A door that was behind asked more

**Found by** the run of `acme-hour` on separate machines ([A door on a full machine](../../decisions/a-door-on-a-full-machine.md)), and traced by an independent reading of the code.

**How it showed.** In the burst, 3,585 good owners got a 503 at `newAccount` from the busiest door, and its peers logged dropped ACME messages.

**Cause.** The door repeated each account offer every second, and each challenge every 2 to 8 s, by the clock. When it was behind with its reading, the answers were already on their way, and each repeat brought another.
The peers' queues of 16 MiB overflowed, and they ignored offers beyond 1,024 a step. Answers about accounts also waited for the lock of the orders, and the entrance let new owners in regardless.

**Fix.**

- A peer has at most 768 unanswered offers, in 2 MiB. An offer is repeated only once a later one is answered. A quiet peer is asked about a key that nobody has.
- A challenge is asked for again only once a *mark* is back that left after the repeat fell due. At most 16,384 questions, in 4 MiB, are beyond the last mark.
- Each peer's packets for the orders have an inbox of 4 MiB, so those for the accounts pass them.
- While over 768 rounds are open, new accounts and orders wait their turn. One that has waited a second is answered late, which puts off its owner's next call.

No message is new: 0c3b93c answers probes and marks as it stands. Operators of the second release read no mark, and are asked for challenges by the clock.

| Option | Judgement |
|---|---|
| A stream of their own for accounts | Leaves both the overflow and the ignored offers |
| Repeat only after a reconnect | A peer also drops messages while its disk fails, on a link that stays up |
| A ping as the mark | A pong names no ping, so an old one would pass for the newest |
| A search for an order as the mark | Not answered while verdicts are put off, as in a burst |
| Hold every call while rounds are open | Polls need no round, and their owners have receipts to lose |
| **A question that is always answered, and names itself** | Chosen |

**Tests.** `TestBurstAtADoorThatReadsSlowlyLosesNoOwner` is the small twin: seven servers on fake time, one down, and owners who come at 500 a second and exit at their first error.

| Owners | The door reads, from each peer | Lost before | With the bounds and the wait | And late answers |
|---|---|---|---|---|
| 1,500 (the test) | 30 kB/s | 1,049 | 0 | 0 |
| 3,000 | 30 kB/s | | | 0 |
| 4,000 | 30 kB/s | | 1,795 | 1,177 |
| 8,000 | 60 kB/s | | 3,041 | 1,219 |

The tests in the two `outbox_test.go` files, `TestPeersStreamDoesNotWaitForTheOrders` and `TestBurstOfNewAccountsKeepsNoOwnerFromThePeers` cover the parts.

**What is left.** The losses in the last column are all at `newAccount` or `newOrder`, before any receipt. Each needs a quorum's answer within the 25 s that a stock client waits, so a burst that the door cannot read in about that time still gets 503s (`TestKnownBugABurstThatOutlastsACallLosesOwners`).
`acme-hour` at full size has not been run with this fix. Pulls of the accounts' feeds and searches for orders are still repeated by the clock; a peer answers only so many in a step.

**Cost.** A door confirms at most 768 questions about accounts for each round trip to its fourth-quickest peer, steps included: by calculation about 2,500 a second at 300 ms. A lost message is repeated one round trip later.
A peer with no room gets no offer that a quorum has confirmed meanwhile, and learns it from the feeds. In a burst, an owner can wait 20 s at each of its first two calls.

## A second attempt at the burst

A client's first call, for the directory, needs no peer. Answering that late while the accounts are behind spreads a burst before the calls whose time is short. Owners lost in the small twin, one run each:

| | 500 at 2 kB/s (the test) | 2,500 at 15 kB/s | 4,000 at 30 kB/s |
|---|---|---|---|
| As it is | 274 | 452 | 60 |
| The directory up to 20 s late | | 696 | 0 |
| `newOrder` asks no quorum while behind | | 281 | |
| Both, with up to 25 s | | 591 | |
| And "behind" means more open rounds than 64 and those confirmed in 4 s | 250 | 0 | 0 |
| The same, with up to 100 s | 165 | | |

None was kept. Spreading alone can do harm, probably because late registrations then queue behind the orders and challenges of earlier owners.
The fifth row is worth a run at full size, which it has not had. It would also hold newcomers at the start of any burst across continents, and lets a stale door take a deactivated account's order.
No variant is a cure. A stock client waits a bounded time at each of three calls, and a 201 needs four peers' answers, so some burst always outlasts them.

## The third attempt: read less

Both earlier attempts spread the reading. Neither asked why there was so much. Each peer answered an offer with the whole record that it had just been sent, key and all: 170 to 370 bytes, which the door parsed and merged.
An answer that equals its offer is now only the ticket, 9 bytes. A door that is behind also stops pulling the peers' feeds of keys, by which each of six peers sent it the same burst again.

The test's 500 owners at 2 kB/s, of whom 274 were lost, now all get through (`TestBurstAtADoorThatHardlyReadsLosesNoOwner`).

To answer 201 before a quorum has the account would end the bound altogether. It was not built: a stale door would call a deactivated key valid, and the account would not outlive two disks.
So a door still confirms at most 768 accounts for each round trip, and a burst beyond 25 s of that gets 503.

# Orders that cannot be sealed hold up a door's good owners

**Found by** a model-run test of [a smaller backlog](a-slow-door-readied-too-many.md), which was never released. All owners came to one door, and most hid their responses from operators 6 and 7. Operator 5 passed them, and then withheld its endorsement or had a slow disk.

**Cause.** Such an order has five passers that are up, so it keeps its place until a far later order is sealed. With all places taken, only probes become ready, and most of those were stuck too.
The smaller backlog had 16 places and 0.4 probes a second, where `8ae4f6ed` has 64 and 4.

**Fix of the regression.** The smaller backlog is undone.

| The longest wait of a good owner | `8ae4f6ed` | Smaller backlog | Undone |
|---|---|---|---|
| 5 withholds; 20 good orders and 180 hidden, in 37 s | 4.9 s | 91 s | 3.6 s |
| 5 has a disk of 3 s; 100 good and 400 hidden | 21 s | 119 s | 11 s |

Those are single runs of real processes on a busy machine, so the first and last columns may differ by chance.

**Test.** `TestOrdersWhosePasserWithholdsDoNotStallADoor`. With the smaller backlog its ten orders took 20 s.

**Cost.** A door that seals one order a second again loses 76 of 100 owners who come at once.

**What that left.** A longer stream fills 64 places too. With the first load for two minutes, `8ae4f6ed` lost 17 of 60 good owners, and others waited for up to 168 s. The smaller backlog lost 3, with waits of up to 208 s.
That build also had [the fix of the line's room](unsealed-orders-kept-the-lines-room.md), which stays, and may be why it lost fewer.

**What failed.** We gave no place to an order that lacked any passer of the order that was sealed last. The two waits fell to 4.5 s and 11 s, and the long stream served all 60.
But passers also differ when nothing is stuck, and then the hold is off. With one operator timing out at each site, a burst of 200 at five seals a second lost 65 owners, against none. `TestABurstWhoseOrdersHaveDifferentPassersWaitsAtItsChallenges` has that story.

## The cure

An order has one of three *prospects*: fewer than five, five, or more of its passers are up and not doubted.

- Orders of a prospect that has had no seal for 4 s take no room from a better one. They still take it from their own, so the hold is never off.
- Each prospect has its own probe, and only while it gets no seals. So probes no longer fill the queue of a door that is merely slow: at one seal a second it grew to 364 in 100 s, and now stays within 69.
- An order with fewer than five counts as no lag in the line. That lag had taken the turns of good orders.

| `stuck-orders.toml`, one run each | 3ac91a1a | With the cure |
|---|---|---|
| Issued, of 1,200 good orders among 10,800 that cannot be sealed | 187 | 1,200 |
| Their longest wait | never | 20 s |

With only the first two rules it also issued 187. At a tenth of that load, both builds served all 120 within 9 s.

**Tests.** `TestOrdersWhosePasserWithholdsHoldUpNoOthers`, `TestAStreamOfOrdersThatCannotBeSealedHoldsUpNoOthers` and `TestADoorThatSealsSlowlyReadiesNoMoreThanItSeals`.

**Cost.** One more look at the orders' machine for each finalize. If most orders rest on a doubted operator that does endorse, slow seals no longer slow their turns, and only the hold paces them.

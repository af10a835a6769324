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

**Still open.** A longer stream fills 64 places too. With the first load for two minutes, `8ae4f6ed` lost 17 of 60 good owners, and others waited for up to 168 s. The smaller backlog lost 3, with waits of up to 208 s.
That build also had [the fix of the line's room](unsealed-orders-kept-the-lines-room.md), which stays, and may be why it lost fewer. The long stream has not been run since the undoing. `TestKnownBugOrdersWhosePasserWithholdsSlowOthers` shows the cause.

**What failed.** We gave no place to an order that lacked any passer of the order that was sealed last. The two waits fell to 4.5 s and 11 s, and the long stream served all 60.
But passers also differ when nothing is stuck, and then the hold is off. With one operator timing out at each site, a burst of 200 at five seals a second lost 65 owners, against none. `TestABurstWhoseOrdersHaveDifferentPassersWaitsAtItsChallenges` has that story.

**Left to try.** Have the core say which operators have lately endorsed anything, and give no place to an order with fewer than five passers among them. Or give the probes to the orders with the most passers.

# Checks that failed now and then

CI failed in a drill and in a scenario whose name had scrolled away. We then ran the 48 scenarios of `ci/` 349 times in all, two at once on slower machines of eight cores.
Twelve runs failed: `idle-burst` six times, `different-fives` five, `wrong-clock` once. `overload` failed locally. One cause was in the lab, and four in the product.
No scenario or bound was changed. Other figures here are from four cores of a shared machine.

## An acknowledgement with no receipt

`P4/bad-receipt`, in `different-fives` and `wrong-clock`. An order showed `lanternRequest` once it had its key, and it gets that from the door's *own verdict*, before any receipt.
While finalize could only answer with a receipt or fail, that hardly showed. Since it may answer `processing` without one, it shows by these paths:

- the call ends at its deadline, or because the operator stops, while too few passers answer;
- a poll comes while the door is still trying, or after it was killed between its verdict and the receipt;
- the door gives up, because the order has expired or its request has lapsed, and has no outcome yet;
- the owner asks another door, which has only judged the request, or has learnt of it from its peers.

Our earlier guess was only the last. No failing run's record was kept, so we do not know which path those took; a unit test fails on each of five such states without the fix.
The ID is now shown only with a receipt or a certificate. We considered keeping it at other doors, as the release does. But an owner who repeats a finalize there would take it for a promise too.

## A port that was taken

Labs reserve single ports by a lock that all respect. `TestMachines` needs 2,700 in a row, and drew them at random, from the same range and with no lock. The range now has two parts: single ports, and one block
with a lock of its own. A second block would have to lie above 16,383, where some kernels take ports for outgoing connections. So a second drill waits.

## A batch that was not full

`overload` wants 900 entries of 1,000 in each batch, and batch 2 had 837, and 862 in one of three more runs. The times of the receipts showed why:

| Batch | Receipts in its first half second | 900 reached after |
|---|---|---|
| 0 | 125 | about 2.6 s |
| 1 | 870 | about 0.9 s |
| 2 | 99 | about 3.2 s, and those of the last second were too late |

Batch 1 filled at once, the operators rested for 3 s, and so forgot their pace. Every other batch began from the floor, with under half a second to spare. A longer span, our earlier fix, had only moved that edge.

- The pace is now kept while the batch, or a door's share, is full and little waits. It lasts one span into the next batch, so it is never much over a period old. An operator that is stalled keeps nothing.
- That left batch 0, which has no past: 341 to 746 entries with two runs on the four cores. The floor allowed for half a period, since a request has at least one. As a batch opens it has two, so the floor now
  allows for half of the time that is left. The worst case, a promise just before the close, is as it was. Batch 0 then reached 900 after about 2 s, and all twelve batches of three runs had 960 or more.

Not tried: an extra heartbeat when room grows. A door learns of room up to a heartbeat late, in each round of the growth.

## A door that starved the close

`idle-burst` gives each operator a tenth of one core, and wants 700 issued. The slower machines issued 138 to 688, and published up to 11.8 s late. That looked like mere slowness, but a fifth less CPU gave the same here,
so CI was at the edge of a cliff. In a profile, HTTP calls had 77% of the CPU, and their proofs and screening 38%. The door leaves a core for votes, but with one core there is none to leave. Our reading is that
Go then polls the network only every 10 ms, and each step of the close waits behind more proofs.

| With 8% of a core | Issued | Latest publication, s |
|---|---|---|
| As it was | 190, 207, 333 | 6.7 to 11.0 |
| The door rests as long as each lot of proofs took | 713, 728 | 4.3, 6.7 |
| The same, and each lot gives way to a close for 2 s | 814, 722 | 1.5, 1.6 |
| It rests 1 ms | 762, 1,119 | 4.3, 4.5 |
| **It rests 1 ms, and each lot gives way, for a sixteenth of a period** | 816, 879, 997, 1,257 | 3.4 to 5.5 |
| The same with 3 ms | 606, 1,124 | 4.1, 2.2 |
| It rests 1 ms, and gives way for a quarter of a period | 1,171, 1,011 | 0.9, 1.2 |

With 6% of a core the one that we kept issued 749, against 101 to 331. It applies only on one core, where it limits the door to 1,000 calls with new requests a second.

**We first took the last row, and it broke receipts.** In the next round on the slower machines, `room-liars` rejected 1 and 37 good requests after their receipts, in two runs on one machine.
Validation also stops while the gate is shut, and a slow operator could not spare a quarter of each period. We suspected the larger floor too, and made the scenario harsher:
its two slow operators fall from 10% of a core to 3.5% as batch 2 opens, with two runs at once.

| Build | Runs | Good requests rejected, in the runs that had any |
|---|---|---|
| Before these changes | 10 | 1, 3 |
| The long gate, with either floor | 4 | 1, 2, 142, 173 |
| **The short gate, and the larger floor** | 9 | 1, 86 |
| The short gate, and the larger floor only for names that wait to start | 19 | 1, 4, 99, 230 |

The gate was the cause, and is as it was. The last row was no safer, and lost most of the gain in `overload`. Its five requests that we read had receipts from the last second before the fall, when the floors are
nearly equal. So at a period of 6 s a sudden fall to a third can break a receipt in every build. The large losses came only with the new builds; these runs are too few to say whether that is chance, and none was recorded.

## Orders held for nothing

`different-fives` also lost up to six good requests, each to a time-out at `newOrder`. A door with a long line held a new order for the whole 20 s, though that line was gone in two. Even passing runs had receipts after 41 to 43 s,
of the 60 that an owner waits. A held order now looks again after half of the expected wait. The slowest receipt then took 21 and 22 s in two runs, and the run 45 s in place of 68.

## A proxy that hung up

Once late answers sent their heads at once, `TestStockClientsWaitInACrowd` failed in each of three runs: some polls ended after their first instalment. We suspected the kernel's pacing, and the listener's evictions.
A log of each connection showed that the operator had queued every byte, and that the lab's HTTPS proxy had closed. By our reading, Go's server closes a call's body when the answer's head is written, and a transport that has not
yet read that body's end then drops its connection. With full duplex turned on in the proxy, the drill passed. Other proxies that are written in Go may have the same race; we did not try them.

## The race detector's own crash

One run of the race step ended with a segmentation fault in the detector, while a `synctest` bubble of `cli/owner` was running its timers. No test had failed, and twelve more runs passed.
It looks like [a known fault of Go's](https://go.dev/issue/78156). The step now runs a package once more if the detector crashed and nothing else went wrong.
Package `validate`, whose tests have thousands of timers fire at once, later crashed twice in a row. Those bubbles now run on one thread, as the pool's do.

## Downloads with no answer

In two of about fifty runs of `ci/junk-overload`, owners were lost after their receipts: nine in one, all at the download. The summary had no example, and now has one for each cause.
By reading, the lab's pool dials spare connections in the rush after a publication. The listener ends a connection that has said nothing for 10 s, and that scenario's next rush comes 10 s later.
We first had the pool drop idle connections after 5 s. A second reader judged that weaker, since a proxy that is written in Go has such a pool too.
The pool is as it was, and the listener now gives a new connection as long as an idle one. The cause is not proven.

## A poll that outlived its order

`different-fives` lost one or two owners, before any receipt, on a machine that other scenarios kept busy. [The bug](../bugs/acme/a-held-poll-outlived-its-order.md) has the cause.

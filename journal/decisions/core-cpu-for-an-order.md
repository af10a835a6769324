# What a core spends on an ACME order

[core-cpu.md](core-cpu.md) is the first round. This one began at 1bf85cc, where `acme-reissue` held 2,800 a second with the busiest door's core at about five cores.

## The account

One profile of that core, on separate 8-core machines and past its limit: 71.6 CPU-seconds in 15 s. Rows overlap, since the allocator is charged to its callers too.

| Part | Seconds | Who pays |
|---|---|---|
| Calls: their handlers, and reading them from the links | 30.6 + 5.8 | The door |
| Marking and sweeping | 12.6 + 1.4 | Follows allocation: 670 MB a second, over 3.7 million live objects |
| Peers' messages | 5.0 | All |
| Under the orders' lock | 4.5 | All, and the door most |
| The orders' step: storing and packing | 3.3 | All |
| Checking workers' results | 2.5 | All |
| System calls | 3.3 | All |
| The node | 0.7 | All |

A call alone had been measured at 65 µs, and an order seemed to be eight. But an order has 2.5 names, each with its challenge and two reads of its authorization, and a nonce
or two: 12.6 calls to its end on one machine, and more under a backlog. No function but the collector's had over 6%, and those at the top were cache misses.

## How it was measured

The machine was shared. Runs in turn could not tell 5% from nothing: an operator whose work hardly changed took 10.7 to 11.0 s.
So both builds ran in **one** consortium, behind a script that picks the binary by the operator's folder. Two doors each get 45% of `acme-reissue`, with one worker each, and
40 s are counted. What the machine does to one it does to the other. Differences of about 2% are still noise.

| CPU-seconds, and MB allocated | 1bf85cc | With all that was kept |
|---|---|---|
| A door's core, 9,700 orders | 20.9 s, 2,923 MB | 17.2 s, 2,246 MB |
| The same, with the builds swapped | 20.6 s, 3,228 MB | 17.2 s, 2,471 MB |
| A core that is door to 2%, in those two runs | 10.3 and 9.9 s | 10.0 and 9.5 s |
| `clean-acme` with no workers, two operators of each | 18.0 and 18.0 s | 18.1 and 17.7 s |
| `mass-reissue`, a core that is door to few | 7.8 s | 7.6 s |

That is a sixth less at a busy door, and **nothing that can be measured with no workers, or natively**. With no workers, 28% is ECDSA that the protocol asks for, and 18% is system calls.
These rates are a few hundred a second, where much is fixed cost. None of this was run on separate machines.

## What was kept

| Change | Measured |
|---|---|
| Packets and commits reuse their buffers. An ask's names share one string. Another door's finalized order leaves the cache. A held poll wakes only for its own name | A door's allocation 4,405 to 3,915 MB, in turn |
| A serving worker remembers the keys that the core has named, and says with each call which one signed it. Calls share no context and no pool. A JWS is not copied | 20.2 to 19.5 s, side by side |
| A checking worker verifies a finalize and its CSR, and makes the slow test of a new account's key | They were 12% of the door's profile |
| Hashes, thumbprints and key changes are worked out before the orders' lock | Only 5% of the time under it: 0.95 to 0.91 s, and 1.12 to 1.06 s |
| A backlog of checks starts on all cores | `BenchmarkCore`, medians of eight in turn: 37,500 to 42,000 requests a second. The runs spread from 32,000 to 52,000 |
| A key that has passed the quick rules is remembered | Not measured alone. The rules were 5% of a native core |
| The write-ahead log has one table of keys for each batch, and not one for each file | `BenchmarkReadAmongManyFiles`: 9.0 to 1.8 µs at 100 files, and 92 to 49 bytes an entry |

**Keys at the worker** had been [dropped unbuilt](serving-workers.md), since a cache must learn of key changes. It need not, if the worker says which key it used and the core compares.
A stale key then costs the old round trip, and nothing else.

**A CSR's signature** could have gone to the serving worker, since no other operator sees it. But the finalize's own may not, and one trip to a checking worker does both.

**The log's index** was in no profile of note, since every run was short. Each new order was looked for in every file. At an hourly period that is hundreds of files, and the maps took about 190 bytes an order.
The first version grouped entries by their own batch. Pruning then hid some that a kept file still had, so it now groups whole files, and Read finds what it did.

## What was tried and dropped

| Idea | Result |
|---|---|
| Huge pages for the heap, by `madvise` | 166 µs a call against 164. A wrong guess for the second time |
| Profile-guided optimization, from four of these profiles | 17.5 to 17.3 s, and 10 to 15% more allocation. It also builds every package again |
| A pool of goroutines that takes the warmest | 18.0 to 17.8 s. A new goroutine that grows its stack in one step does as well, with no lock |
| Workers answer `new-nonce` from a stock of 16 | The core got 989 such calls in place of 14,752, and took 17.3 s in place of 17.2. They are a ninth of the calls, and very cheap |
| Another HTTP/2 write scheduler, for 5% of a native door | `x/net` has deprecated them |

## What was left

[The next round](what-an-order-must-cost.md) took up all but the lock, and found why huge pages had gained nothing.

- **An ask repeats all of its order's names,** so an order of 100 sends 10,000 to each peer. The door sent each about 2.3 kB an order. At the target that would be 10 MB a second, or 3 MB in
  flight across 300 ms, which is near Linux's default window. An ask by reference needs a new message, and a way to know who reads it.
- **The orders' lock** is not split. It was held for about 1 s in 40 above, which in proportion is half a core at the target.
- **Each read of the log opens its file:** 2 to 3% of a door, after a close.
- **A door may have 65,536 challenges under way** at each operator. With time-outs of 30 s, the target's silent sites alone would be about half of that.

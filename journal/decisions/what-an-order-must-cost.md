# What an order must cost a core, and what it does

The target is 11,200 orders a second on 8 cores, or about 600 µs of the busiest core for each issued order. [The last round](core-cpu-for-an-order.md) left a list of gaps.

## The roofline

In `acme-reissue` an issued order stands for 1.25 orders and 3.1 names, and the busiest core is the door to 30% of them. The limits are arithmetic. The other columns are from the bench below.

| For each issued order | Limit | From | Before | After |
|---|---|---|---|---|
| Calls | 4.5 | A nonce, the order, three for each name, and three to finish. Nearly all spend a nonce, so the core must see them | the same | the same |
| Bytes in `acme/orders` | 750 | Terms 410, results and states 70, key and passes 180, the receipt's path 85 | 5,100 | 1,730 |
| Bytes of asks and answers sent | 1,000 | Terms once to each of six, and 35 or 52 bytes for each name | 5,300 | 1,020 |
| Bytes allocated | 8,000 | The calls' bodies, the request, and one copy of the order | 94,000 | 46,000 |
| CPU, µs | 50 | Hashes, TLS and base64 over about 20 kB, and 60 look-ups that miss the cache | 556 | 432 |

So the bytes are near their limits and **the CPU is not**. It falls by 22%, and the bench leaves out the validator, the node and the log, which at a native core take about 300 µs more. The target is probably still missed.

## How it was measured

A whole consortium on six cores manages 300 orders a second, and its profile is then mostly syncs and heartbeats. So a bench, which was not kept, ran one real door: the hub, four links, the server, the runner and both stores.
Stand-ins took the place of its validator, line, node and log. A second process played its workers, clients and peers, with that scenario's names and failures.

The machine was shared. Two builds on different cores differed by 10% either way, so two or three ran at once on the **same** four cores, at 2,400 issued a second each. Differences of 2% are still noise.

| Change | CPU, µs | Allocated, kB | Other |
|---|---|---|---|
| Stored changes, brief asks, open files and direct JSON together | 526 to 494 | 95 to 70 | Disk 5,112 to 1,741 bytes |
| Brief asks alone | 445 to 443 | 56 to 46 | Sent 5,402 to 1,017 bytes |
| Calls reuse a goroutine, a request and an answer | 503 to 487 | 69 to 54 | |
| A checking worker reads the CSR | 487 to 464 | 54 to 53 | |
| Serving links gather for 6 ms, and not 2; more goroutines are kept | 468 to 450 | 53 to 50 | |
| Versions share their lists, steps reuse buffers, fewer look-ups | 450 to 441 | 50 to 46 | |
| Huge pages | 464 to 432, and 412 to 381 | | Memory 751 to 743 MiB |

Real processes were then run side by side, as last time. Brief asks were off, since the earlier build reads long heartbeats and not them.

| CPU-seconds | Before | After |
|---|---|---|
| A core that is door to 45% of 12,500 orders, with a worker | 15.5, and 15.9 with the builds swapped | 14.1 and 14.1 |
| One that is door to 2% | 9.9 to 10.3 | 9.5 to 9.7 |
| `clean-acme` with no workers, two operators of each | 19.8 and 19.4 | 19.3 and 19.6 |

**With no workers there is no gain.** There 26% is ECDSA, 18% is system calls, and the orders' own part is about 5%. None of this was run on separate machines.

## The disk

| Bytes for each order, in those runs | Before | After | Kept for |
|---|---|---|---|
| `acme/orders`, door to 45% | 4,300 | 1,700 | twice `lifetime` |
| `acme/orders`, door to 2% | 1,640 | 860 | the same |
| `wal`, most of it the finalize calls in parcels | 2,300 | 2,300 | `lifetime` + 3 batches |
| `outcomes`, `observations` and `log` | 500, 450 and 80 | the same | a window |

Ten minutes at the target then need about 24 GB at the busiest door, where they needed 38. The last row alone is 7 GB.

- **An entry has what changed, and the place of the one before.** Keys for the parts of a long order had cost a place in memory each, and did nothing for a short one.
- **An order with its receipt is written whole once more,** so that the crowd after a close costs one read each and not ten.
- **A receipt's holds are stored once for its parcel.** At speed they are some kilobytes, and each order had them in JSON.
- About 700 of the 1,730 bytes are the log's frames and index. One entry for a whole commit would need a second index and checksums of its own.
- `wal` was left. A CSR is in base64 twice, so it would shrink by about half, but the last release could then not start from that disk.

## Brief asks

An operator gets an order's terms with its first name, and then only the ID. One that lacks them says that it cannot tell, and gets them at once. That happens once for a name, so a liar can cost a door only what every peer did before.
The second release drops a packet with a message that it does not know. Its heartbeats already tell it apart, also after a step back, so no greeting was needed.

## Wrong guesses

- **Huge pages had twice been tried in vain.** Here too the first try gained nothing, and `/proc/meminfo` showed why: there were none. A page that has been touched stays small.
  `MADV_COLLAPSE` every second gained 11%, but brings back pages that Go has given up. Marking the heap before it is used gains 7%, with two thirds of it huge. With no workers it was 1%, so only a core with workers asks.
- **Brief asks save bytes and no CPU that shows.** Only one order in a hundred is long.
- **Half the allocation was not half the time.** The profile is flat, and its top is maps, copies and first touches of memory.

## What is left

- At 7,800 a second on four cores the bench's core was 87% busy, and calls then queue at the entrance. That queue took a tenth of the CPU, just when there is least.
- The orders' lock was held for 38% of that run, which would be 55% at the target.
- A change to an order of 100 names still copies one list of 4 or 6 kB, and a call scans it. That is about 2% of the CPU.
- A poll that finds its order valid builds the certificate, and the next call builds it again.

# Orders in an ordered map, shrunk to what the log lacks

**The problem.** Orders were in a write-ahead log, for eight batches. By the code's sizes, its index took 49 bytes of memory for each, which is 2.1 GB at 1,500 a second, and a door's lists by account took more.
A start read every order that its door had placed. In `reissue.toml` the folder took 4 kB for each certificate.

| Option | For | Against |
|---|---|---|
| Keep the log, for orders in flight only | No new library | Failed and abandoned orders are kept for hours too, and are a fifth of all. They need an index on disk. Not built |
| Delete an issued order, and answer from its entry's record | Nothing is left | An endorser must then ask the log about every order, or it could take a second key. Authorizations, and so revocation by them, would be gone. Not built |
| **Pebble, with a remnant for each issued order** | The rules see the same order as before | It costs more CPU than the log did |

A remnant has the operator's results and the door's authorizations. A read takes the terms, key and stamp from the entry's record. If the log cannot give those, the order is "unsure", and never unknown.
Changes are appended with Pebble's merge, so an order of 100 names is not rewritten 300 times. Keys begin with the batch: old ones are dropped as a range, and are not compacted with new ones.

A start used to list the orders that an old disk might have forgotten to finalize. Each order now names the life of the process that placed it, so a start reads only those with an unsent request.

## Figures

`BenchmarkOrders`, on one core of a busy machine, is an operator that is the door of three orders in ten. Each size ran once, but for the first. The benchmark's own work is included.

| Commit | Orders in one batch | CPU for each | Live heap; peak memory | Disk for each | Start |
|---|---|---|---|---|---|
| 69937428 | 540,000 | 58 and 55 µs | 18; 165 MiB | 126 B | 0.08 s |
| 69937428 | 5,400,000 | 88 µs | 14; 309 MiB | 82 B | 0.46 s |
| f78a5950, with the Bloom filter | 540,000 | 49 µs | 26; 107 MiB | 153 B | 0.08 s |

Pebble's own log holds up to some tens of MiB of whole orders, so a short scenario shows no gain: `clean-acme` with 7,500 orders had 908 bytes for each before, and 952 after.

## What it cost, and wrong guesses

- **It is no gain in CPU.** In `clean-acme`'s profiles, on 11 cores, the store's reads and commits went from 1.8% of an operator's to about 5%. The guess had been 15 µs an order. Most is cache misses in Pebble's skip list, and compaction.
- **Finding that a new order is absent took 1.8% by itself.** Pebble's `Get` uses no filter at its last level. A filter of 8 MiB in front now answers that, except for the batch that was open at the start.
- Confirming an entry by reading its record would have cost about 30 µs an order, by the profile of that read elsewhere. The index by request ID does it with no record.
- Pebble shows a write before it is synced, and after it has failed. The cache therefore shows the earlier versions until a commit succeeds.
- One damaged block used to lose one order. It now sets the folder aside, which lost that door's unfinalized orders until [the rest was copied](../bugs/acme/one-damaged-block-lost-all-orders.md).
- An order whose operator restarts within 5 s of its entry stays whole until it is pruned.

# Requests are found through segments, and Pebble is only for orders

**The problem.** [The origins](origins.md) kept a key in memory for each recent request and order. One batch of 5.4 million orders took 454 MiB of heap, and a start took 8.2 s. About seven batches are kept.

## The options

| Option | How |
|---|---|
| As it was (0866ab49) | Keys in memory for recent batches, and one hash table on disk for each closed batch, made in the background |
| Pebble 2.1.7 ([the patch](../experiments/origins-in-pebble.patch)) | The same two keys in `storage/kv`. The patch has only what the benchmark calls |
| **Segments** (9184eafa) | A hash table on disk for each 262,144 entries, written with the slice that fills it. The newest have Bloom filters, in 160 MiB at most. A start reads the unfinished one again from its records |

`BenchmarkBatch` stores 1,500 orders a slice, on three cores of a busy machine. Times are of CPU.

| 5.4 million, one run each | As it was | Pebble | Segments |
|---|---|---|---|
| Storing an entry, µs | 7.3 | 21.2 | 2.4 |
| A miss, µs | 1.0 | 17.6 | 2.9 |
| A recent hit, µs | 2.3 | 2.8 | 10.9 |
| An old hit, µs | 4.7 | 15 | 51 |
| The process's peak, MiB | 1,746 | 325 | 130 |
| A start, s | 8.2 | 0.44 | 0.33 |
| A close, ms | 1.5 | 1.8 | 8.5 |
| The slowest slice, ms on the clock | 129 | 259 | 55 |
| Disk for the index, bytes an entry | 239, and 16 later | 56 | 19 |

| One million, three runs in turn | As it was | Pebble | Segments |
|---|---|---|---|
| Storing an entry, µs | 9.2 to 10.1 | 22.1 to 23.7 | 3.2 to 3.4 |
| A miss, µs | 1.1 to 1.2 | 12.3 to 12.9 | 1.9 to 2.0 |
| A recent hit, µs | 2.9 to 3.2 | 4.1 to 4.3 | 11.9 to 12.3 |
| An old hit, µs | 4.6 to 6.7 | 25 to 31 | 86 to 100 |
| A start, s | 2.2 to 2.4 | 1.6 to 2.0 | 0.5 to 0.6 |
| A close, ms | 0.7 to 4.4 | 0.6 to 1.4 | 15 to 23 |

With 23 million in the batch, segments took 94 MiB of heap and 282 at the peak, 0.74 s to start and 12 ms to close. A miss had grown to 15 µs and a recent hit to 26, since each asks every filter of its batch.
That is one run. Pebble was not run at that size, and nothing was at 54 million.

**Why segments.** Every operator pays a miss and a store for every certificate: 5 µs against Pebble's 39. Hits cost more, since a cell has only a hash and the record must confirm it. A status reads that record anyway.
Segments need no third sync and no background job. They are also pruned with their records, and have the same checks for damage. A rebuilt operator checks, stores and indexes an old native entry in 4.2 µs (`BenchmarkFill`).

## Pebble and a failing disk

Orders change and are deleted, so they do use Pebble. It ends the process if its log or manifest cannot be written.

| Option | Why not |
|---|---|
| Stall the failed write for ever | Each try would leak an instance, and Close would never return |
| Pass on only the errors of tables | By reading, an opening on a full disk would try its first table again for ever |

So from the first failure `storage/kv` changes nothing more on the disk, gives Pebble files in memory, and reports the failure itself. A later commit opens it again, as after a crash.
Its test fails each write in turn, and then cuts the power. `full-disk`, `full-folders`, `power-cuts` and `acme-power-cuts` passed at 4a22751d, once each.
Pebble cannot always tell damage to its manifest, or to its last writes, from a crash.

## Wrong guesses

- The first test of the new index's migration passed, and the way back was forgotten: 57a8f0d8 would have opened the folder and found no request. The data directory's version is now 4, and every start marks it.
- Writing a rebuilt operator's pages to files of their own would let them expire on time. At 480 million entries that is 180,000 files, so it was not built.

## What still grows

- Each tile and bucket has a key in memory. `BenchmarkStart` has the files and keys of 480 million orders, with empty values: 149 MiB, and 1.4 s from a warm cache.
- Requests with several entries are all in memory, and each sweep for leftovers of a revocation visits them. They arise only from faults.
- A look-up costs one read for each segment that has no filter: 21 for each old batch of 5.4 million. Filters run out within a batch at 52 million orders.
- What a rebuilt operator copies stays as long as what it stores that day, so `requests` can double for a window.

# Proofs, names and evidence in batches of millions

**The problem.** Three budgets had been sized for 250,000 entries a batch. `BenchmarkHistory` showed two of them: with as many entries in batches of 5.4 million, a proof took six times as long, and a search by name four.
All figures are from three cores of a busy machine, with the files in the page cache.

## Proofs (b767e6b7)

A batch's roots, slots and upper hashes took 3 MB, in caches of 16 MiB. So most proofs read and hashed a whole outline.

| Option | Memory at 480 million entries |
|---|---|
| Larger caches | 270 MB, by arithmetic, which is more than a mirror has |
| **Check the outline once, and keep a checksum and one hash for each 64 bundles** | About 4 MB, and 16 MiB of caches |

The files are unchanged. A batch's first reader still pays for its outline. Each cell has three runs, in turn.

| At random, µs | Proof, before | After | Entry tile, before | After |
|---|---|---|---|---|
| 336 × 250,000 | 556 to 628 | 413 to 433 | 131 to 145 | 22 to 26 |
| 16 × 5.4 million | 3,132 to 3,440 | 382 to 418 | 1,803 to 1,912 | 18 to 21 |
| 336 × 250,000, plain | 603 to 672 | 361 to 424 | 140 to 165 | 23 to 24 |
| 89 × 5.4 million, plain | 8,425 to 10,673 | 340 to 376 | 4,019 to 4,469 | 19 to 24 |

Plain entries share one key and have numbered names, so that 480 million fit in 2 GB and not 29. That log opens in 13 ms.

## Names (bb18950f)

A cell has 24 bits for a fingerprint and a bundle's number, so false matches grow with the number of bundles in the whole log. Segments were the first guess, and would not have changed that.
A batch of 524,288 or more now has eight times the buckets, for 0.7 bytes more an entry. At 16 × 5.4 million a search read 21.6 bundles, and now reads 7.5. At 336 × 250,000 it read 6.3.
Together with the cheaper proofs, it went from 29 ms to 4.7. Each is one run.

Building a file, and the open batch's index, still take 4 to 8 bytes of memory for each name of one batch.

## Evidence (b91aafe5)

Sites may add 16 MiB to a batch's evidence before lines are cut. The lab's ordinary native line compresses to 135 bytes at best, which is 20 over what counts as usual. So honest traffic would have spent
that within a million lines. Each line after 262,144 now brings 64 bytes more, which is what a line had at the old size. Sites that pad can use those too.

## Disk

`clean-acme` and `clean-http` ran with 1,500 certificates at 60 a second, each with one name and a P-256 key of 91 bytes. Higher rates compress evidence better.

| Bytes for a live certificate | ACME | Native |
|---|---|---|
| `requests`, less the key | 233 | 142 |
| `observations` | 319 | 196 |
| `log` | 54 | 54 |
| `names`, from made-up history | 4 | 4 |
| All | 610 | 396 |

That leaves out accounts, and what goes within hours: `wal`, `recent` and orders.

## Catching up

In `BenchmarkCatchUp` a core that had missed 900,000 entries was level after 12 s, under 1,500 a second, and no request waited over 1.4 s meanwhile.
That is one run, of seven cores in one process on 11 processors, with small keys, no validation and no delay on the links.

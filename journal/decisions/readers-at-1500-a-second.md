# Readers at 1,500 entries a second

**The problem.** Replacing every certificate in a day makes batches of 5.4 million. 300 mirrors, of which some stall, must have 99% of entries within 60 s, in 256 MiB each.
All figures are from one shared, busy machine, over loopback, and are one run each unless they give a range.

## Mirrors

**The roofline.** An entry is 55 bytes, so a mirror takes 83 kB/s, and each of five operators sends 5 MB/s. Inflating and hashing an entry takes about 1 µs: 1.5 millicores for a mirror. Indexing its names, while the batch is open and again after, adds 3.5.

By reading, a bundle of the open batch took a call, was compressed twice more, and cost two syncs. Four calls at a time are 20 bundles a second at a round trip of 200 ms, against the 6 that arrive, so a late mirror would hardly catch up. The close copied all 300 MB into a new file.

`BenchmarkFollow` has real mirror processes, and five read interfaces over one store. They are not whole operators, so it does not show what issuance loses.

| | Cores | Mirrors | p99 | Millicores each | Peak MiB |
|---|---|---|---|---|---|
| 8b6359fd | 2 | 20 | 18.0 s | 16.5 | 71 |
| 608c71f7: bulk reads of the open batch, stored as they come, and closed in place | 2 | 20 | 15.2 s | 8.7 | 61 |
| 9f8346be, with 10 more that are slow and 30 readers that stall | 10 | 300 | 15.0 s | 5.4 | 50 |
| 608c71f7, across the close of 5.4 million | 2 | 1 | 15.1 s | | 241 |
| 4a22751d, the same | 2 | 1 | 15.6 s | | 122 |

The first three have batches of about 50,000. With 300 mirrors, the five sources took 0.27 of a core between them, which includes signing, polling and a watch. The lag is the mirror's pause of 15 s, so the target in time was met before any change. The two parts of 608c71f7 were not measured apart.

**A wrong guess** was that the copy at the close would be the limit. The index of names took 87% of the mirror's CPU, and most of its memory. For 250,000 entries, in three runs on two cores:

| | Time | Allocated |
|---|---|---|
| Before | 439 to 524 ms | 74 to 78 MB |
| bf7b2df8: four bytes a name, and no hashing of entries | 465 to 488 ms | 77 MB |
| 9f8346be: `mtc.EntryParser` reads a batch's issuer and validity once | 273 to 299 ms | 15 MB |

The first gained little time. With it a mirror that indexed 5.4 million peaked at 118 MiB.

## Verifying

The floor is about 44 blocks of SHA-256, or 1.6 µs. Four runs in turn, on one core, in µs:

| | No key listed | Revocations in every batch |
|---|---|---|
| Before | 4.55 to 5.07 | 8.40 to 9.74 |
| 739ab011: a key is negated by its prefix, and not parsed | 4.55 to 4.83 | 6.56 to 8.27 |
| bd77bd2c: a node is padded by hand, and hashed in one call (110 ns for 155) | 3.79 to 4.83 | 5.48 to 6.67 |

So 5 µs is missed while any key is listed, which is the usual case. The rest is the parser, the second key's hash and the lists' look-ups. A batch of 5.4 million adds five nodes.

## The commands

At bf7b2df8, on two cores that the mirror shared:

| | 336 batches of 700 | 2 of 5.4 million |
|---|---|---|
| `watch`, for one domain; for 100,000 | 0.4 s; 0.8 s | 6.4 s; 16.9 s, in 79 MiB |
| `audit --sample 100`; in full, with no references | 0.9 s; 2.6 s | 0.8 s; 41 s, in 65 MiB |
| `export --gzip`: first, second and third run | 1.2, 0.5, 0.2 s | 25, 8.2, 0.4 s |
| `heads` | 0.02 s | 0.02 s |
| The page's look-ups | 1 to 7 ms | 1 to 6 ms |

A full audit reads each entry in bulk and as tiles, so 480 million would take half an hour. An export is mostly the kernel's time for 85,000 files. Neither was changed.

A watch read a whole batch again at its close, and now reads only what it lacks. A Chromium profile held 32 bytes for each entry of up to eight batches, which is 1.4 GB at this size. It now has 8 bytes for each of two: four batches of 2.7 million took 7.5 s, with 66 to 96 MiB live, the test's server included. Neither was measured before.

**Renewal information** cost an operator 231 µs a call over TLS, at 9f8346be with 3 million entries. While a key was listed it cost 757 µs, since each call inflated and hashed a bundle to learn one key's hash, before it read the entry's record.
It now reads the record first, which takes 167 µs, and needs no bundle if it has one. The whole call was not measured again. On two cores, shared with three more operators and the client, neither case reached 2,800 a second at one operator: they gave 1,700 and 1,200. Seven operators would each get 400.

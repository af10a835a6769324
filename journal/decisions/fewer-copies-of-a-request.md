# Fewer copies of a request

**Problem.** An operator wrote 24.9 kB for each certificate, and the target was 10. It kept about 775 bytes beyond the key, and the target was 500. The core was to use half its CPU.
The sizes of the stores after a run showed where the bytes were: a request of about 4.3 kB went to `wal`, to the orders' log and to that log's twin, and its record to `wal`, `recent` and `requests`.

**The bytes written are at about the target. The bytes kept, about 605, and the CPU, 0.90, miss theirs.**

`reissue.toml` at 620 a second for 30 s, on 32 quiet cores, three runs each in turn. It has the first four changes below.

| For a certificate: median (range) | 37b493be | With them |
|---|---|---|
| Written by a core, kB (`write_bytes`) | 23.5 (23.4 to 23.6) | 10.2 (10.2 to 10.2) |
| The seven cores' CPU, ms | 7.71 (7.59 to 9.05) | 6.93 (6.87 to 7.04) |
| All seven with their workers, ms | 23.6 (23.3 to 25.7) | 22.4 (22.2 to 22.7) |
| The median wait, s | 3.89 (3.89 to 3.97) | 3.89 (3.85 to 3.89) |
| A core's peak memory, MiB | 547 | 492 |

| Bytes on disk at the end | Before | After | For how long |
|---|---|---|---|
| `acme/orders`, with twins | 6,905, and as much again that was written and dropped | 4,060 | Minutes. A remnant of each order stays for hours |
| `wal` | 5,652 | 3,667 | Two or three minutes |
| `recent` | 1,027 | 180 | A request's lifetime |
| `requests`, of which the key is about 555 | 848 | 681 | The certificate's |
| `observations` | 373 | 372 | The certificate's |
| `acme/accounts` | 637 | 638 | For ever |

A run this short writes no table of the orders any more. A long one adds about 0.6 kB for those, and more for their compactions. That was not measured in a whole run.

## What was kept

| Change | Its own gain |
|---|---|
| Another door's request stays in its parcel | About 9.5 kB: what `acme/orders` lost, less the next row's part. Three of about seven writes to an order's record, and a trip to the orders' lock |
| A finalize call travels without base64 or its second copy of the key | 2.0 kB of `wal`, and about 0.6 of the door's orders. A request is 45% smaller in parcels and on the way to workers too |
| A change in `recent` points into the tiles, and a tile is compressed. Tiles in memory know where each record begins | 1.0 kB written, and 167 bytes kept. Finding a record had walked its tile, which was 1.6% of a core |
| A Bloom filter of the accounts, made by each scrub | Reading the map for accounts was 2.8% of a core, mostly for absent ones |
| A door's first finalize is stored as a change, and its settled order as a remnant at once | `BenchmarkOrders`: 4,026 bytes written to 3,477, and no CPU. That is about 0.5 kB, and is not in the tables above |

The gains in bytes come from the stores' sizes. The shares of CPU are from profiles of a81975a7, and only their sum was timed.

## Where an endorser keeps a request

The rule was that a yes to an order's first entry puts its request with the orders, so that [another validator can mend it](heirs.md). The same yes already waits for its parcel to be synced, and nearly every such request is released within seconds.

| Option | Verdict |
|---|---|
| Take every item of every stored parcel for a ward at a start | No new record. But a parcel is also stored for a precommit, and a liar's copy with a bad proof could take the place of the good one. A start would also look up three minutes of requests |
| Keep wards only in `wal`, and write the lasting ones again with each snapshot | One store fewer. But with `instant = false` and an operator down, every order lasts until the close, and would be written a hundred times |
| **List a yes's wards beside its parcel, and copy to the orders those that outlast the endorsement** | Chosen. A list is 64 bytes for each parcel, in the commit that the yes waits for. Each snapshot lists those that are left |

One rule makes it safe: a parcel is not pruned while a ward has no other copy. A copy counts once it can be read back from the orders, so the task waits for no disk.

It has three costs. While the orders cannot be written and a ward waits, `wal` is not pruned. An operator whose `wal` is replaced loses its last minute's wards, where it lost none before. And a door's limit on kept requests is now tested against those that were copied, so it can be passed by a minute's worth.

An order with a short entry now shrinks after five seconds, where its request used to keep it whole. So a remnant keeps its stamp: it took that of the newest entry, which a liar could have moved on to refuse the heirs.
It lacks its passes until its request is copied. A door that has lost its disk may then repeat a finalize without them, and the heirs' request still has them.

## What was left

| Idea | Would save | Why not |
|---|---|---|
| A decision in `wal` names its records by parcel and item | 0.85 kB written | About 80 lines in what a start rests on. Running `apply` again instead would keep every old version of the rules for ever |
| Observations without the request's ID, the key's hash and the account on the line that ties an order to its request | About 100 bytes kept, which is the whole miss | They are documented evidence that `zstdcat` reads. The rest of their 372 bytes is mostly hashes and tokens, which do not compress |
| An account's key once for all tiles | Up to 100 bytes kept | Most accounts have one certificate in a tile's lifetime, and a native account has no record to point to |
| A checker stores no result that passed, since its MAC says so | Two of an order's four writes, and a sync in the wait | Revocation by authorization and the age of a check rest on those results |
| Small memtables again | 288 MiB, and an option | `BenchmarkOrders` then writes 5,046 bytes and not 3,477, for the same CPU |

The wrong guess was that the copies were much of the core's CPU. Removing over half of the bytes removed a tenth of it. What is left is flat: the largest parts are Pebble's skip list and the syncs, at about 3% of a core each, and then the parcels' signatures and the observations' compression.

## Again, for the bytes that are kept

They still miss 500, and [the keys' fingerprints](the-other-interfaces.md#renewal-information) have added six. We took one operator's evidence from a run of `reissue.toml` at 95 a second, 2,310 certificates at 407 bytes each, and compressed it again.

| Bytes a certificate, in frames of | 100 lines | 1,000 | The whole file |
|---|---|---|---|
| As it is | 299 | 226 | 207 |
| With no account on the line that ties an order to its request | 274 | 218 | 203 |
| Nor the request's ID, which the order and the key give | 236 | 181 | 166 |
| Nor the key | 198 | 143 | 128 |

zstd's best level gave the same, to 5 bytes.

- **Dropping fields does not reach the target.** Only the account can go without changing what `lantern observations` or the documented line says, and it is 25 bytes. It also stays the only word of whom a yes was for, if that rests on the operator's own seal.
- **The frames are what stands in the way.** Each sync ends one, and an order's ID and account come again seconds later, in another. Writing a closed batch's evidence again as one stream would save up to 165 of its 372 bytes, and meet the target.
  That is a new mechanism, which replaces synced evidence while late entries still add to it. At 3,100 a second it also needs a window of some megabytes, where readers now hold 128 KiB. It would save 14 GB an operator at 84 million, and write each byte once more. It was not built.

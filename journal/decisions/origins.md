# What slices did, and the index that an endorser reads

[Segments](requests-index-in-segments.md) have since replaced the keys in memory, and the table for each batch.

**Problem.** Agreement remembers only a minute of slices. For anything older an endorser must know a request's entries, whether they are revoked, and the listed keys.
A revocation needs the request behind an entry for 14 days, and a peer that is behind needs the slices themselves. Outcome lists are written at the close, which is too late for all of that.
The write comes before an operator's signature, so it is in every certificate's wait.

## Options

An hour's batch in its slices, with a missed look-up before each request, on three cores and a disk that other builds and tests were using.

| For a slice | 250,000 | 5.4 million | Memory | Damage |
|---|---|---|---|---|
| [bbolt](../experiments/origins-in-bbolt/), a file for each batch: the index alone, over its last 100 slices | 5.8 ms, 0.5 MB written | 66 ms, 11 MB written | The page cache | Can look like absence, without the guard that accounts have |
| **`wal`**: the index, the changes and the records; two runs | 1.4 and 2.0 ms | 11 and 15 ms | 99 and 44 bytes a request | Always an error |
| Pebble | Not run here | | Flat | A full disk ends the process |

The second row is `go test ./internal/operator/origins -run '^$' -bench Batch -benchtime 1x`.

`wal` was chosen, for now: it is three to six times as quick, runs on the simulated disk, and never says "absent" for "damaged", which here would be a yes to a revoked request.
**Its table of keys is in memory.** The core keeps about seven batches, so that is some 170 MB at 250,000 an hour, and 1.7 GB at 5.4 million. That is calculated from one batch.
The `table` interface has four methods, so that a store with its keys on disk can take that place.

## Two tables

A request's index is needed for hours, and an entry's request for 14 days, and `wal` drops whole files by batch. So there are two.

- Keeping each slice's change for 14 days would be 1.2 million keys however few the entries. The long table has one value for each tile of 256 entries, written when the tile is full.
- Writing the unfinished tile again in each slice would write 128 times its bytes at one entry a slice. Its runs wait in the short table instead.
- A revocation must find an old entry's later siblings. Only the indexes of a request with several entries go in the long table, and those are rare.
- The long table is written first, and the short one is the commit point. A repeat after a crash between them could list an entry twice, while both had one value. The first test of failed writes
  let that planted bug through, since it stored one slice at a time.

Listed keys of closed batches are the public log's, which has them all in 8 bytes each. While it lacks a list the operator says "not yet".

An operator that leaps over batches gets the long table by [the copy](copying-requests-after-a-leap.md).

## Not done

Entries of format 2 are not in this index.

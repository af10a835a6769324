# Less code in the commands, the libraries and the log's readers

**The problem.** The product was 9,300 lines larger than at dae14858, and had to shrink by losing mechanisms, never a feature, a check or a test.
The commands, the public libraries, the log's readers and the validator are about 50,000 lines. The aim for them was 3,500.

**The result is a miss: 335 lines went.** Comments on [the switches](switches.md) put 29 back. The guess behind the aim was that each command opens sources, retries and writes files in its own way. They mostly share that already.

## What went

Lines of product code, by `git show --numstat`.

| Mechanism | Now | Lines |
|---|---|---|
| Goroutines, channels and answer types for asking several operators, written out in the client, the log's client, the status page, the audit and the builder | `pace.Ask` and `pace.Each`, which cost 29 lines | 174 with the next three |
| Two searches of the log for a key's entries | `keyFinder` | |
| The builder's two maps that emptied themselves when full | The LRU that we already depend on | |
| Counts of the batches that a view shows, in each reader | `View.Published` | |
| Each command's loading of its policy or configuration, required flags and JSON | `runWith`, `require`, `printJSON` | 109 |
| Second copies of reading a certificate, syncing a directory, the local clock and waiting for parallel calls | The first copies | 52 |

Two things behave otherwise. The builder drops its least used batch or bundle, and not all of them. And the client's call for an entry's origin no longer waits for the calls that it has cancelled.

## How we looked

All of it was read, but for parts of `mtc`, `request` and the validator's checks. Then three searches ran over the whole product:

| Search | Found |
|---|---|
| By types: declarations that only tests use, fields that nothing writes, parameters that never vary | About 100 lines in all. The rest is public API, or methods of interfaces |
| Runs of four or more equal lines, imports aside | 18 pairs, none of over 14 lines |
| `go fix` | One file |

## Tried, and no shorter

One poll for the client's resumed requests, one conditional fetch in the log's client, and one parser for the note of a theft were each written and reverted: the differences became parameters.
`logclient.ReadBatch` serves only tests, but two packages' tests, and their shared helper cannot import the client. It stays.
One iterator over stored batches would save about ten lines, on paper.

## Kept

| Code | Lines | Why |
|---|---|---|
| The guard's raw sockets and poller | 350 | They give [about 5% more certificates for a CPU-second](where-cpu-and-memory-go.md#the-hand-written-shortcuts) |
| The observations' hand-written JSON | 100 | The library's took [5% of validation](validation-cost.md) |
| The reader of observations with a torn end | 180 | Stored files must still open |
| Formats 1 and 2 in `window` | | They are public, and a log keeps its old windows |
| The builder's paths, beside the tiles' | | A mirror that is still copying lacks the upper tiles |
| The turns of the client's hooks | | Hooks that edit a file were promised them |
| Taking over loose files in a site's folder | | Owners have such folders, and the manual shows it |
| Explanations of mistakes in TOML | | A feature |

Package clauses and imports are about a tenth of the lines. Merging small files would cut that, but removes no mechanism, so it was not done.

# A head is signed while the stores take its entries

With 250 ms for each sync, an operator must sign a window within 3 s of its publication. In `scenarios/ci/slow-disk.toml` it took 3.6 s. The signature waited for the slice before to be appended, and then for the
batch's file, its edge, its revocation list and the two tables of the index, each after the other.

None of that is needed for the promise. The record of a decision has every record of the slice, a start replays it into the stores, and it is pruned only after they have it. So the key is now used once that one record is synced.
An operator still serves a head, answers an owner and endorses only from its stores.

| `slow-disk`, four cores, one run each | Last signature after publication, s |
|---|---|
| After the stores | 3.64 |
| After the decision | 1.18 |

The simulator's rule was "signed only with its entries in the log". It is now "in the log, or byte for byte in the write-ahead log and not pruned". `TestASignedSliceIsWholeThoughNoStoreHadIt` stops every operator in between.

**Not taken.** Signing early only at a close, which would have kept the old rule, and left the two appends before it on the path.

**Not done.** The loop still waits for its own commits. And the write-ahead log starts a file whenever a write is for a later slice than any before, which costs a second sync in most slices.

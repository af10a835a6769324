# A restart at full load

**Problem.** After a power cut at 2,300 and 3,100 certificates a second, an operator took [5.5 and 9.7 s](a-full-disk.md#the-answer) to open its stores. The target is 5 s, and nobody knew which store took the time.

**Opening them now takes 1.9 s where it took 3.8, and the orders half a second more, on one machine.** The run on separate machines was not repeated. Its 9.7 s would be about 5.3 in the same proportion, so the target is not shown for a machine as starved as that one.

`slicehost.BenchmarkRestart` issues 3,100 ACME orders a second with the sizes of `reissue.toml`, and stops just before a snapshot, when the stores are at their fullest.
Each build opened its own files in a new process, in turn, on four cores of a machine with a load average of 60. Cold is with the files dropped from the page cache; the virtual disk is fast.

| | `wal` | Cold, s | Warm, s | Peak memory |
|---|---|---|---|---|
| d5f4be68 | 1.6 GB | 3.76, 3.72, 3.80 | 2.99, 2.91, 3.15 | 2.2 GiB |
| A parcel is pruned when it lapses, and old decisions are skimmed | 0.93 GB | 3.09, 3.01, 3.03 | 2.16, 2.04, 2.16 | 1.2 to 1.4 GiB |
| And the origins open beside `wal` | | 1.81, 1.83, 1.90 | 1.34, 1.43, 1.41 | 1.4 to 1.7 GiB |

`orderstore.BenchmarkRestart` crashes a roomy store as its memtable fills, after 250,000 orders. It is warm.

| | On disk, of which a start reads the logs and their twins | s |
|---|---|---|
| d5f4be68 | 389 MiB | 0.62, 0.57, 0.56 |
| No spent log is kept | 161 MiB | 0.52, 0.54, 0.53 |

## The causes

- **Parcels were kept for two minutes, and needed for one.** A parcel's write lasts until its endorsement lapses, 60 slices on. A decision's lasted for its own slice, and pruning spared another 60 slices of everything, since decisions say which parcels are settled.
  A decision now lasts for those 60 slices itself. One that an earlier release wrote stays while any parcel before it does, since files are pruned from the oldest.
- **A start parsed and hashed the records of every decision,** though the snapshot covers two thirds of them. Their checksums are still checked.
- **The origins hash up to 262,144 requests again,** for the index's open segment. That is 0.75 s, and needs nothing of `wal`.
- **Pebble kept up to three spent logs to write over.** The guard never let it, and each opening compared them all with their twins.

**A wrong guess:** we expected Pebble's replay to be most of it. It is an eighth. A first benchmark, with native requests, small keys and only 90 slices, took 1 s and hid the rest.

## What is left

| Of the 1.4 s and the orders' 0.5 | Idea | Why not |
|---|---|---|
| Reading `wal`, 0.5 s | Read a parcel only if it is unsettled or has kept orders | A start would no longer check the others |
| Parsing the parcels of kept orders, 0.4 s | List what the mender needs, and not only the items | 90 bytes more written for each order |
| Replaying up to 32 slices, 0.5 s | More snapshots | Each writes the state and the kept orders again |
| The orders, 0.5 s | Open them beside the core's stores | The core's tools are made from them, so a host would need a state between open and running |

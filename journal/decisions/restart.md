# A start that does not read its old files

## The problem

On separate machines, under 250,000 a batch, an operator was ready 7 to 14 s after a kill once its disk had all the batches that it
keeps. The target is 5 s. `BenchmarkRestart` has a real node write such a disk: 1,695 MB, at the worst moment, just before a close.
A start read 2,159 MB of it, since it scanned every file and then read the two live batches again. Its profile, for each start:

| Work | CPU | Ran |
|---|---|---|
| Scanning every file | 1.0 s | alone |
| Reading the live entries | 0.4 s | alone |
| Parsing and hashing them | 1.3 s | on every core, but never beside the rest |
| Entering them in the pool | 0.8 s | alone |

A guess was wrong: a start verifies no signature. What it repeats is the hashing of each request.

## Options

| Option | Verdict |
|---|---|
| Read only the frames' headers, and skip their data | No change of format, but still a read for each entry. A header has no checksum of its own, so a damaged key would read as absent. Not built |
| Scan old files in the background | The same bytes, read while the operator catches up, and every "not found" must wait for the scan. Not built |
| An index at the end of each sealed segment | A crash can leave it half written, which is a new state to tell from damage. Not built |
| **The index of a segment at the start of the next** | A new file already appears whole or not at all, so there is no new state. It also fixes the sealed file's length, so a backup that caught the segment early is now found out |
| Store each parcel's IDs and subjects beside it | Would spare about 1 s of CPU at a start, and cost a second write of every request. Not built: with parsing beside it, the pool sets the pace |

Segments now also end at 64 MiB, which bounds the one that is scanned. Live entries are read and parsed ahead on every core, in the
order in which they were written, while the caller enters them.

## ACME's store, and a loss on the way

It is a write-ahead log too, and it parsed every version of every order. The first change read only the versions of this front door's
own orders, and was **slower**: 7.9 s against 5.1 s, in one run each. That was a million entries of 300 bytes, at two system calls each.
Now an entry takes one call, and a tag in the index says how far its order has come. A start reads each own order once, as it was placed,
and the newest version of those not finalized. Most of what remains is filling the map from keys to places.

## Measured

Four cores of a shared 32-core machine, at a load average of 80 to 130. Old and new ran alternately, three times each, and each figure is
the mean of three starts. Cold is with the files dropped from this machine's page cache; its virtual disk is fast.

| Start | Before | After |
|---|---|---|
| `node.BenchmarkRestart`, cold | 3.44, 3.44, 3.25 s | 1.10, 1.03, 0.96 s |
| The same, warm | 2.28, 2.17, 1.90 s | 0.97, 1.05, 0.87 s |
| Read | 2,159 MB | 538 MB |
| `order.BenchmarkOpen`: 1,750,000 orders, warm | 3.92, 4.04, 4.08 s | 1.94, 1.54, 1.87 s |

An operator whose whole load is ACME pays both, one after the other.

### On real processes

`scenarios/late-restarts.toml` has all seven on that one machine, 200 ms apart. The figures are from the start of the process to "recovered".

| Run | Load average | Seconds |
|---|---|---|
| Before | 50 to 100 | 5.5, 4.0, 4.4, 3.0, 9.4, 5.6 |
| After | near 290 | 9.0, 8.9, 6.9, 6.2, 9.4, 8.4 |

The second was worse, and the two cannot be compared. In it, catching up from the peers took 1.0 to 2.0 s, and the rest was the start
waiting for a core. So later runs gave the odd operators the old code and the even ones the new, and killed one of each at the same moment, with a
period of 60 s. The first, at a load average of up to 250, fell behind its load. Reading the disk took 7.3, 6.8, 6.5, 5.6, 5.1 and 3.5 s with
the old code, and 5.8, 8.3, 6.7, 5.0, 4.5 and 2.9 s with the new. It then hung on a fault of the lab: some relays had given up after a failed `Accept`.

The second, at a load average of 40 to 60, kept up: 2,000,000 issued, and no violation. Each column is one pair, with four cores each.

| Ready after a kill | | | | | | |
|---|---|---|---|---|---|---|
| Old code | 2.7 s | 3.1 | 3.4 | 2.7 | 2.9 | 3.7 |
| New code | 1.7 s | 2.3 | 2.3 | 1.8 | 2.1 | 2.7 |

About 0.7 s of each is catching up from the peers. The page cache was warm, and here the old code met the target too. The 7 to 14 s were
measured on separate machines, and these runs say nothing of their disks.

### On separate machines

`late-restarts.toml` on seven 4-core machines, 90 to 300 ms apart, at 0473474. From the start of the process to "recovered":

| | Seconds |
|---|---|
| Six kills and simulated power cuts, with every batch on the disk | 1.7, 2.0, 2.5, 2.6, 2.2, 2.5 |
| Real power loss of one machine, and of two | 2.6; 2.7, 2.4 |
| Of all seven at once | 4.2, 3.7, 3.2, 2.2, 2.1, 2.3, 2.1 |

On an idle machine, by turns, the benchmark took 2.75, 2.82 and 2.67 s cold before, and 0.99, 0.83 and 1.03 s after.

## Damage

A start no longer notices a bad byte in an entry that it does not need. The entry is still listed, and a read of it reports damage. If an
owner asks about such a parcel, the operator fetches it from its peers again.

The log's tests flip every bit of a small log, both with every entry loaded and with none. The simulator has a fault that spoils one byte
of a sealed file, and does not count that operator as faulty. In 6,000 seeds it struck 1,535 times; 465 starts and 8 later reads met the
byte, and each reported damage. Two planted bugs, which read damage as absence, are both caught by seed 5.

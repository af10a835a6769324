# Storing and copying the log

**Problem.** A full window is 84 million entries. An empty mirror has to copy and verify them at ten times the rate of
bwesterb/mtc, in 64 bytes an entry on disk and 60 on the wire, and anything must restart in 5 seconds.

## One encoding everywhere

A bundle is a tlog-tiles entry bundle inside one gzip member. The same bytes are the file's contents, the bulk read and
the entry tile. So serving is a read and a checksum, and a mirror inflates and hashes but never compresses. Other codecs
were not tried: tile clients accept only gzip, so any other would have to be undone for each tile served.

Level-0 hashes are computed on request. Stored, they would add 32 bytes an entry and break the disk target alone.

A window lists only a batch's head, which cannot check one bundle. The outline, 32 bytes for each bundle, can. With it a
batch can come from seven sources at once, a liar is known at its first bad bundle, and an unfinished copy and a damaged
file are the same thing: a file with some bad slots. Resuming and repairing are one piece of code.

The store has no database and no index of entries. Opening it reads the live windows and lists two folders.

## The compression level

The first guess was level 1, from a trial that gave 54 bytes an entry. With the lab's more varied names (21 characters,
1.5 names an entry, three key algorithms, 235 bytes plain) the full-size run put **60.87 bytes an entry on the wire: a miss**.

`go test ./bundle -run '^$' -bench Compression -benchtime 10x`, one run on a busy machine:

| Compressor | Bytes an entry | Compress, ns | Inflate and hash, ns |
|---|---|---|---|
| klauspost, level 1 | 60.48 | 538 | 671 |
| level 2 | 59.60 | 603 | 649 |
| **level 3** | **59.04** | 661 | 621 |
| level 4 | 59.13 | 933 | 680 |
| level 6 | 57.74 | 1,208 | 628 |
| level 9 | 57.33 | 2,794 | 622 |
| standard library, default | 57.57 | 2,232 | 615 |

Windows, outlines and framing add 0.4, which leaves level 2 on the line. Level 3 is the cheapest that clears it. Level 6
would save 2% more for nearly twice the time, and operators compress near the close. The margin is 1%, and depends on the
names: 32 of the bytes are the key's hash, and most of the rest is the names' own entropy. Longer names would miss 60.

No hash covers the compression, so a source could send valid entries badly compressed and fill a mirror's disk. A mirror
compresses again any bundle that is over half its plain size.

## At full size

Seven real operators with 336 batches of 250,000 entries and default read limits:

```sh
lantern-lab up --dir up --period 10s --history 336 --history-entries 250000 --mirrors 0   # ready in 20 s
taskset -c 28-31 lantern mirror --policy up/policy.toml --data m --listen 127.0.0.1:18951
taskset -c 28-31 lantern watch --policy up/policy.toml --source http://127.0.0.1:18951 --from 0 example.com.test
```

One 32-core AMD EPYC machine, loopback, with other work keeping its load average at 42 to 67. The four cores were not
reserved. Each run of bwesterb/mtc (36baf0c, one batch of 250,000, the same four cores) came just before Lantern's. The
sources' files were in the page cache.

| Measure | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| bwesterb/mtc mirror, entries/s | 166,000 | 163,000 | 133,000 | |
| Empty mirror, until `/v1/health` shows no gap | 25.3 s | 25.3 s | 26.6 s | |
| The same, entries/s | 3,320,000 | 3,320,000 | 3,160,000 | |
| Ratio | 20 | 20 | 24 | 10 |
| Bytes an entry on disk (`du`) | 59.50 | 59.51 | 59.51 | 64 |
| Bytes an entry sent by the operators, less HTTP headers | 59.44 | 59.45 | 59.46 | 60 |
| Mirror's peak memory | 31 MiB | 31 MiB | 31 MiB | 256 MiB |
| Mirror ready after SIGKILL | 0.06 s | 0.04 s | 0.05 s | 5 s |
| `watch` over all of it, sharing its four cores with the mirror | 23.1 s | 24.0 s | 23.9 s | 30 s |
| Idle operator ready after SIGKILL | 0.14 s | 0.12 s | 0.12 s | 5 s |
| Operator with an empty disk has recovered | 0.34 s | 0.18 s | 0.64 s | 60 s |
| It has signed the next window (10 s period) | 1.2 s | 2.6 s | 3.9 s | |
| It has all history | 26.6 s | 26.6 s | 26.1 s | |

The peer does 255,000 entries/s on a quiet machine. Against that figure the ratio is 12 to 13.

The operators had no requests in these runs. So their restart and recovery times leave out lanes, parcels and outcome
lists, and show only that 84 million entries add nothing to them.

The mirror spent 82 CPU-seconds, of which the benchmark above puts 52 on inflating and hashing entries. Seven operators'
history shares allow 3.9 million entries/s, so a faster mirror would soon meet that limit.

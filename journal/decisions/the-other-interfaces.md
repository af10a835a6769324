# The interfaces beside an ACME order

**Problem.** Only orders had been timed. Renewal information is called far more often: 84 million certificates, every six hours, are about 4,000 calls a second.

**It cost about 650 µs and 170 kB of reading a call once any key was listed, which in a real CA is always. It now costs about 110 µs and 1.5 kB.** Nothing else was far from its floor, or slower than dae14858 beyond the noise.

## How it was measured

```sh
go test -tags drill ./internal/operator -run - -bench Interfaces -benchtime 1x [-lantern OTHER/lantern]
```

Real operators, the callers and the site shared four cores of a busy machine, with no distance, TLS or workers. All call operator 1, and CPU is that one's for each call, with its idle cost.
The small log has seven operators and the run's own 1,100 entries, with small keys. The large one has four, and 2 million entries with the keys of `reissue.toml`. Names are random, entries are drawn evenly, and each answer is checked.
dae14858 cannot read the made-up history, so d5f4be68 stands in for it there. Each figure is one run, unless it shows several. Single calls' waits are the median of ten.

| | dae14858, small | Now, small | Now, large | Floor (estimate) |
|---|---|---|---|---|
| `lantern request`, 1 name; 100 | 0.54; 0.62 s | 0.46; 0.87 s | 0.50; 0.28 s | 0.5 s: half a tick. Ten calls give that to about 0.2 s |
| `client.Obtain`, 1 name; 100 | 0.66; 0.48 s | 0.71; 0.72 s | 0.65; 0.80 s | The same |
| 1,000 of those at once, CPU | 1.42, 1.54 ms | 1.47, 1.52 ms | 0.93 ms | 0.5 ms: a check, a signature, two calls |
| 50 at once with 100 names, CPU | 38 ms | 29 ms | 23 ms | 15 ms: three look-ups and a visit for each name |
| A download by ACME, 1 name; 100 | 0.65; 0.82 ms | 0.71; 0.86 ms | 0.55; 0.72 ms | 0.2 ms: two signatures and 13 kB |
| 100 of those at once, CPU | 248; 284 µs | 244; 308 µs | 218; 270 µs | 100 µs: a P-256 check, the system calls, base64 |
| Any old certificate by the native API: wait; CPU | 0.26 s | | 0.36, 0.42, 0.12 s; 1.6, 1.7, 1.4 ms | 0.3 ms: one tile and one bundle |
| Renewal information: wait | 0.35, 0.32 s | 0.23, 0.20 s | 0.23 to 0.33 s | One round trip to a quorum |
| 2,000 at once, CPU: with no key listed | 95 µs | 83 µs | 78, 80 µs | 30 µs: one HTTP call |
| With a key listed | 212 µs | 139 µs | **105, 112, 103 µs; d5f4be68: 640, 672** | 35 µs: and one read |
| A mirror's copy of 2 million: time; its CPU | 2.71 s; 2.9 s, three times each | | 2.71 to 2.72 s; 2.8 to 2.9 s | 2.5 s: the source's 32 MiB a second for history |

With a key listed, the 2,000 callers got 6,000 to 7,400 answers a second, which their own wait for the pulses bounds. d5f4be68 gave 3,600 and 3,800.
The mirrors of both builds copied from the same new operator, in turn. A mirror with all seven as sources has seven times that share, and then needs 1.4 µs of CPU an entry.

## Renewal information

A certificate must be renewed if its key is listed, or that key's negated point. The lists have hashes, and only a request's record has the whole key. So each call read, checked and decompressed a tile of 256 records.
At full size that is 2.5 cores and 680 MB a second over all operators, at random from 57 GB each, which no page cache holds. The small benchmarks had never listed a key.

| Option | Verdict |
|---|---|
| Read the key's hash from the entry's bundle | 14 kB to decompress and hash, and it misses the negated point. Not built |
| Remember which tiles have no listed key | An operator is asked about a tile every ten minutes, and each new listing would void them all. Not built |
| Keep some bytes of each key's hash in memory | 250 MB or more, and every tile to be read after a start. Not built |
| **Store three bytes of each of the two hashes beside the tile** | Chosen. Six bytes kept for each certificate, and a hash or two when it is stored. Only a match, or a tile that an earlier release wrote, takes the old way |

The fingerprints of 84 million are 0.5 GB, spread over about 1.8 GB of pages. With 100,000 keys listed, 1.2% of calls match by chance; with a million, 11%. Both are computed.

## What is left

- **The wait for renewal information** is for two pulses, by which a quorum confirms that the door has missed no revocation. Clients ask in the background, and the calls share those pulses.
- **An old certificate** reads its tile twice, once for each call. It is asked for by auditors and by owners who have lost theirs.

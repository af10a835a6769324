# CPU for each certificate

The targets are 3,000 issued per CPU-second on `clean-http.toml`, and 11,200 issued a second on `mass-reissue.toml`. On 8-core machines that
also ran their sites, the second stopped near 7,300, with a fifth of the operator's time in the garbage collector.

## Where it goes

Profiles of one operator in four, at about 3,400 good requests a second, on a busy machine, before the changes below:

| Share of the operator | Clean | Mass-reissue mix |
|---|---|---|
| Visiting the site | 33% | 40% |
| Lookups | 13% | 25% |
| Accounts' signatures | 27% | 3% |
| The front door, without signatures | about 6% | about 5% |
| The node's loop | 4% | 3% |
| *Across all of these:* system calls | 34% | 38% |
| *Across all of these:* growing stacks | 4% | 4% |

Nothing here could be halved. The gain had to come from doing less.

## Seven operators did the same work

A certificate needs five validators. An operator already put last any request that five others had passed. But all seven took requests in
about the same order, so when all were short of CPU, each reached a request at the same time as the rest, and none was spared.

Now a parcel's name picks five of the last window's signers, which take it at once. The other two put it behind the rest of its batch, and
mostly find it decided. With CPU to spare, all seven still validate everything. With two down, the five that are left do.

The mass-reissue mix, cut to two 12 s batches of 36,000 good requests in calls of 100, with one core an operator and `intake_rate = 3000`,
three times its default. One idle 32-core machine, by turns:

| | Issued, of 72,000 | Good requests rejected | Refused | Deferred | Busiest operator's CPU |
|---|---|---|---|---|---|
| One order (ca39211) | 34,154, 45,713, 55,437 | 12,734, 6,486, 9,325 | 25,112, 19,801, 7,238 | 10,019, 21,720, 22,738 | 44, 40, 41 s |
| Shared out (58ba194) | 72,000 each time | 0 | 0 | 22,401, 18,657, 22,185 | 35, 32, 30 s |

Both are overloaded, as the deferrals show. The most that this can give is 7/5; the first row is worse than that because it also spent CPU
on requests that then failed.

**The price.** When CPU is short, more entries name exactly five validators. If one of them dies before it signs, those certificates wait
for a second entry in the next batch. That was not measured.

## Smaller changes

- **Fewer parcels and records:** see [parcel-size.md](parcel-size.md).
- **Workers are reused.** A goroutine for each step grew its stack again each time. The gain was not measured by itself.
- **The collector's headroom** is the most of 256 MiB, a quarter of the live heap, and four seconds of allocation (up to 1 GiB). The last
  is for high rates, and its gain there was not measured by itself. Six seconds came first, and put the peak of `full-batch.toml` at 995 to
  1,036 MiB in four runs. With four seconds, one run peaked at 917 MiB.

## The result on `clean-http.toml`

One idle 32-core machine, by turns. Every run issued all 300,000, with no violation.

| Each run, in order | `baseline` | 85359f8 |
|---|---|---|
| Issued per CPU-second of the busiest operator | 1,862, 1,864, 1,891 | 2,388, 2,449, 2,509 |
| Worst close to publication, and to usable | 0.41, 0.35, 0.28 s | 0.077, 0.062, 0.061 s |
| Acknowledgement, p50 | 18, 18, 17 ms | 69, 69, 69 ms |

That is 31% better, nearly all from fewer parcels and records, and **18% short of the target**: 408 µs a certificate, against 333.

## Not done

All three were measured later, and two were kept: see [cheaper-checks.md](../decisions/cheaper-checks.md).

| Idea | Why not |
|---|---|
| Raw sockets, or several queries in one system call | The calls that could be saved are a few percent. On loopback most of the time is the kernel delivering the packet. |
| Verifying Ed25519 signatures in batches | At most 6% of the clean load, and operators must agree exactly on which signatures are good. |
| A leaner web server for the lab's sites | System calls and the scheduler are nearly half of the lab's CPU. Parsing requests is 5%. |

**A wrong guess.** The first runs, with four operators on a busy machine, gave 2,943 to 3,238 per CPU-second, and the target looked met. Seven
on an idle machine gave 1,875. The same full batch also gives 2,483 on the busy machine and 1,784 on the idle one, probably because a
process that must wait for a core wakes less often and finds more to do.

# Where an operator's CPU and memory go

Two targets were open: half of 7b43e8ed's CPU for an ACME certificate, and a core that stays within 4 GiB. **Nothing was changed for either.** Speed work had to wait for the last known wrong answers and losses of data, and those took all the time. This file has what was measured meanwhile.

## CPU for a certificate

These are µs of all seven operators. The commits ran in turn on 12 cores of a quiet virtual AMD EPYC, with [the earlier settings](reissue-figures.md#more-on-32-cores). Every request was issued.

| | 7b43e8ed | 8aaf91ec | Ratio of medians | Target |
|---|---|---|---|---|
| `clean-acme` | 12,035, 10,563, 11,796 | 10,156, 9,456, 11,016 | 0.86 | 0.5: missed |
| `clean-http` | 5,438, 4,518, 5,117 | 6,096, 5,411, 6,120 | 1.19 | 1.5: met |

The second ratio was 1.08 at a85e941d, when three scenarios ran side by side. Whether the code or the setting changed it was not looked for.

An order needs thirteen P-256 checks in all. At 59 to 107 µs each, that is 0.8 to 1.4 ms, or about a tenth of what it costs.
The rest is spread widely. This is one run of `clean-acme` at f9ef1eb7 under `perf`, on ten cores of a busy machine.

| Part | Share of the operators' CPU |
|---|---|
| Serving clients' calls; of that, their signatures | 24%; 5% |
| Checking sites: HTTP; DNS | 11%; 4% |
| Reading peers' messages; of that, Ed25519 | 10%; 4% |
| **Go's monitor thread, `sysmon`** | **10%** |
| Go's scheduler | 9% |
| The steps of orders and accounts, with their syncs | 7% |
| The core's loop | 6% |
| Owners' proofs at endorsers | 6% |
| Evidence | 3% |

No one change halves that.

## Timer slack: tried, and not built

Go's own profiles do not show `sysmon`. While a process is busy with system calls, that thread sleeps for only 20 µs at a time. Linux lets a sleep run over by the thread's timer slack, which is 50 µs by default.

The slack was set from outside, with `echo 500000 >/proc/self/timerslack_ns` in the shell that started the lab. So the lab had it too. Each is one run of c01ac799 on ten busy cores.

| Slack | Issued for each CPU-second of the busiest operator | The run beside it, at the default | CPU saved |
|---|---|---|---|
| 250 µs | 612 | 606 | 1% |
| 500 µs | 818 | 638 | 22% |
| 1 ms | 674 | 606 | 10% |

Those do not fall on a line, so the noise is about as large as the gain. It is the first thing to try again, on a quiet machine. What it costs was not measured: a thread that blocks in a sync would give up its processor later, which matters most when the operator is saturated.
A service could have it by `TimerSlackNSec=`. The program itself would have to set it and then execute itself again, since `sysmon` starts before `main`.

## The hand-written shortcuts

Each of these still gains, so none was dropped. The machine was busy.

| Shortcut | With it | Without |
|---|---|---|
| Raw sockets for checks and DNS: issued for each CPU-second on `clean-acme`, in turn at 5bab764a, on ten cores | 593, 611 | 566, 576 |
| RSA assembly: ms for a key's Fermat test, in a full group, with AVX-512; with AVX2 | 0.65; 1.4 | 5.2 |
| P-256 tables: µs for a check, with the comb; with the table | 59; 84 | 107 |
| Reading and checking a JWS, in µs, against go-jose | 79 | 184 |

The sockets' 5% is near the noise. The JSON shortcuts by themselves, and the collector's tuning, were not measured again.

## What would limit one core process

This is ten seconds of the busiest core in `reissue.toml` at 1,550 a second, at a2ea0ab1, on eight cores. The limits are in proportion, and leave out waiting for the disk.

| | Cores | Full at about |
|---|---|---|
| The whole process | 1.65 | 7,500 a second, on eight |
| The orders' step, one goroutine | 0.11 | 14,000 |
| The core's loop, one goroutine | 0.08 | 20,000 |

So the machine should fill before either goroutine does.

## Memory

In the 25-minute reissue a core grew from 1,147 to 2,465 MiB. No leak was found, but the growth is not fully explained.

Heaps were compared three minutes apart, in a reissue of six minutes at f9ef1eb7 with an hour's period and only 46 orders a second. That run shared three cores with other work and ended 10 s after its last request.
It left 138 of 16,740 orders unfinished, and the judge called six `P4/unsettled`. The example that was read had timed out dialling its door.

**Wrong guess:** the largest grower, at 850 bytes a certificate, matched the slope of the long run. It was the cache of requests' tiles, which stops at 64 MiB. The other large ones were bounded caches too, and still filling.

Ten minutes into the run at a2ea0ab1, the busiest core's live heap was 471 MB, and the process had about 1,830 MiB. It had had 1,695 after four minutes, so it still grew by about 20 MiB a minute.
The difference holds the collector's headroom, for which a core with workers aims at 2,560 MiB in all, and also Pebble's memory, huge pages and mapped files. Their parts were not measured.

By reading, these have no fixed bound, so a batch ten times as large does take more:

| What | Grows by |
|---|---|
| The name index, for the open batch and while a file is built | 4 to 8 bytes for each name of a batch |
| The accounts' file, which is mapped | The pages that are read. The kernel can take them back, but they count as resident |
| The keys of the requests' index | [149 MiB at 480 million entries](requests-index-in-segments.md) |

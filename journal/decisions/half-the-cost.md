# Half the cost of a certificate

**The latest figures are [at the end](#the-last-figures-at-caf4a466): 0.71 of the CPU, 10.2 kB written, and half of the lab.** The rest is the first half of the work. [A later kernel](squaring-by-transforms.md) took the CPU to 0.73.

The target is half of dae14858's CPU, 10 kB written to disk in place of 33, and half of the lab's own CPU, with no longer a wait. **All three are missed.**
This round left the ACME handlers and `base/serve` alone, since they were being rewritten.

| For a certificate: median (range) of three runs in turn | dae14858 | c8a1e0e5 | Ratio | Target |
|---|---|---|---|---|
| All seven, ms | 28.9 (28.9 to 30.0) | 25.9 (25.0 to 26.1) | 0.90 | 0.5 |
| The busiest, ms | 5.04 (5.03 to 5.27) | 4.62 (4.44 to 4.65) | 0.92 | 0.5 |
| Written by an operator, kB (`write_bytes`) | 36.4 (36.3 to 37.3) | 24.9 (24.8 to 25.0) | 0.68 | 10 kB |
| The lab, ms | 6.87 (6.86 to 7.16) | 5.79 (5.59 to 5.81) | 0.84 | 0.5 |
| The wait: median, s | 4.47 (4.30 to 5.57) | 4.52 (3.93 to 4.61) | within the noise | no longer |
| A core's peak memory, MiB | 787 | 850 | | |

c8a1e0e5 also has the consortium's name, the door's forecast and the accounts in Pebble, which gave part of the disk's gain.
Shorter runs, before the last two of those, gave **0.82** against 7b0da848: 30.4 and 30.9 ms, against 24.7 and 25.7. The step from 0.82 to 0.90 is not explained.
It may be the length of the run, the other base, the shorter steps below, or that other work. Time those apart first.

All runs are `reissue.toml` at 620 a second on 32 virtual cores that had no other work, though their host had. The shorter ones last 28 or 30 s.

```sh
scenarios/spread.sh bin out 3 scenarios/reissue.toml --allow-slow --length 80s --scale 0.4 --workers 1 \
  --set consortium.cores=8 --set 'event=[]' --set 'load.drain="15s"'
```

Some 50 long orders are unfinished at the end of every run. Two runs also broke `P4/unsettled`: one of dae14858, and one short run with fewer processors than were kept. Neither was traced.

## What was kept

The first four were switches in one build. Each ran once by itself, and equal runs differ by about 4%, so only their sum is sure.

| Change | Why it cost | Its own gain |
|---|---|---|
| Workers have the paced collector and huge pages | Go's default collected several times a second, and shrank the stacks | 31.2 and 30.0 ms to 29.6: 3%. A worker's peak memory went from 133 to 241 MiB at 155 a second |
| A timer slack of 1 ms. The program executes itself again to get it | `sysmon` sleeps for 20 µs at a time | 29.6 to 28.2: 5% |
| A busy link to a worker sends every 8 ms, and not every 2 or 6 | About 135 µs for each message | 29.6 to 28.2: 5%, with 12 ms for checks. 8 ms was kept for the wait's sake, and should give nine tenths of it |
| `GOMAXPROCS` follows the load (`pace.FitProcs`) | With an idle processor, Go wakes a thread for almost every goroutine | 29.6 to 27.1: 8%, at 1.4 processors for each busy core. On top of the other three, 27.0 to 25.2, at 2.2 |
| The orders' tables are written in pieces of 256 KiB | Pebble writes 4 KiB at a time, to a table and its twin | `BenchmarkOrders`: 224 and 233 µs of CPU to 183 and 183 |
| The orders' batch is used again | A tenth of a core's allocation | Then 173 |
| A core with workers has memtables of 64 MiB for its orders | Each operator stores a request of 5.2 kB until its entry, and most reached a table | Then 145, and 36 kB written to 20. In short whole runs, 34.5 kB to 28.2 and no CPU. Opening takes 1.4 s and not 0.3 |
| A step of orders or accounts waits at most 32 ms, and not 50 | Before it, the median wait on a quiet host had gone from 3.93 s to 4.05 | **A cost**, estimated at 1%, for about 0.1 s. It was not timed by itself |

The slack and the processors save fixed cost. At over half load a process has all its cores, so they make no operator's best rate higher. The stores' gains grow with the rate.

**The lab**, apart: `lantern-lab node` has the slack and the fitted processors too. That took it from 7.03 to 5.54 ms, and from 7.40 to 6.12. The operators' CPU did not fall: 24.6 and 24.6 ms, then 25.7 and 26.8.
Programs that a node starts inherit its slack, so time an earlier release under its own lab.

## What failed

| Tried | Result |
|---|---|
| A beat of 8 ms, with 16 for the checking link | 27.3 to 27.0 ms: nothing, and each check waits longer |
| 1.4 processors for each busy core | No cheaper than 2.2, and its runs had the longest waits: up to 6.5 s on a busy host |
| [Clients' sockets on the beat](../experiments/sockets-on-the-beat.patch) | 24.6 to 24.1, and 26.8 to 25.6. That is under the 5% that our own sockets must gain. The fitted processors had taken most of it |
| The lab's DNS, sites and relay on the beat, in the same patch | Nothing more: 5.54 to 5.57 ms, and 5.82 to 5.79 |
| RSA keys wait 200 ms for a full group | 4% less, but the lab was 3.5% cheaper in that run too, so it was the host. The groups are mostly full |
| Memtables of 32 and 128 MiB | 26 and 16 kB written in `BenchmarkOrders`, and 0.7 and 1.9 s to open |

A faster Fermat test was counted, and not built. Products take 87% of it. Half squares on the diagonal save 7% of those, and Karatsuba perhaps 20%: together 2.5% of an operator.
A proof of the exponentiation from the door cannot stand in for it, since whoever has a prime modulus knows its group's order, and can forge one.

The wrong guess was that a third of the cost was wake-ups. About a fifth was. What is left is flat: no function of ours but the Fermat test has over 3% of an operator.

## What is left, largest first

Shares are of all of an operator's CPU, from profiles of 7b0da848 at 1,550 a second, where workers had 65%. Gains are estimates.
By the busiest and the least busy operators, an order costs its door about 6.7 ms, and each of the seven 2.7 ms. So the door's part is a quarter of the sum, and over 40% of the busiest.

| | Where | Share | What to do | Gain |
|---|---|---|---|---|
| 1 | Door | | Even out the doors, which the consortium's name does | A fifth of the busiest, and none of the sum |
| 2 | Door | HTTP 9%; handlers and their clerks 6% | Read plain ACME calls without `net/http`, and answer nonces at the worker. Then put those sockets on the beat | 6 to 8% |
| 3 | Door | TLS handshakes 8% | Fewer connections for each order. A faster X25519 is 2% | 2 to 4% |
| 4 | All | Owners' signatures 7%; CSRs 2% | Eight checks at once, called for a whole parcel | 3 to 4% |
| 5 | All | Fermat 10% | See above | 2.5% |
| 6 | All | Reading accounts, 3% at c8a1e0e5 and 2,300 a second. That is 7.5% of a core, where bbolt took 4.2% | A filter in front for accounts that are absent, as the orders have, and more cache where there are workers | 2% |
| 7 | All | The link to workers 10%, before it sent less often | Frames on plain TLS in place of Connect over HTTP/2; no report that a step has begun; fewer copies of a request | 3% |
| 8 | All | Visits 9%; DNS 5% | Most is the kernel's TCP and UDP | 1% |
| 9 | All | Allocation and collection 11% | A core copies each request about six times | 2% |

Those come to about 0.7 of dae14858. Half needs fewer calls and checks for each order, or no workers, which add a quarter.

For the disk, a request of 5.2 kB is written three times: to `wal` in its parcel, to the orders' log, and to that log's twin.

| | What to do | Saves |
|---|---|---|
| 1 | Keep another door's request only in `wal`, and copy it to the orders if it has no entry when its segment is due to go. This changes what a yes rests on, so it needs the simulator | 12 kB or more, with the tables |
| 2 | Store and send a finalize call as DER, without its two layers of base64 and the second copy of the key | About 45% of each copy that is left |
| 3 | Let `recent` point into `requests` | 1 kB |

The lab is as flat: owners 32%, web sites 23%, DNS 15% and the relay 6%. Half of it needs cheaper handshakes, and DNS answers from ready packets.

## Again, at 6208fe2d

That has the forecast, the previews and the testers' fixes too. Three runs each, in turn, on an idle machine of 32 cores. The runs are too short for the longest orders, so both releases left about 52 of 49,600 unfinished.

| For a certificate, ms | dae14858 | 6208fe2d |
|---|---|---|
| All seven | 29.34, 29.13, 29.13 | 25.72, 24.72, 24.43 |
| The busiest; the least busy, in the second run | 5.08; 3.37 | 4.40; 2.81 |
| The lab | 6.97, 6.85, 6.83 | 5.74, 5.56, 5.48 |
| The median wait, s | 4.26, 3.97, 3.93 | 3.93, 3.85, 3.85 |

The ratio is 0.85, against 0.90 at c8a1e0e5 on another machine. Nobody has looked for the cause of that difference.

## The second half, at 3334669e

Three runs each, in turn, on a Zen 3 of 32 cores. The machine waited 364 and 222 s for its host in the first pair, and under 15 s in the others.

| For a certificate | dae14858 | 3334669e |
|---|---|---|
| All seven, ms | 29.24, 28.80, 29.30 | 23.85, 21.33, 22.40 |
| The busiest | 5.16, 5.04, 5.12 | 4.22, 3.78, 3.96 |
| The lab | 6.99, 6.70, 6.89 | 3.70, 3.25, 3.41 |
| Written by a core, kB | 37.4, 35.9, 36.0 | 10.2, 10.2, 10.2 |
| The median wait, s | 5.40, 3.93, 3.97 | 3.70, 3.56, 3.56 |
| Unfinished at the end, of 49,600 | 61, 52, 55 | 40, 39, 37 |

Runs of 40 s gave 26.6, 24.0 and 23.4 ms at a81975a7, and 21.8, 20.1 and 20.2 at 2a3c9284. The cores went from 7.8 to 6.2 ms, and the workers from 16.2 to 14.0.
That build still had [shortcuts for keys and requests](../reviews/review-of-half-the-cost.md), worth an estimated 2%, which were then taken out. The rest of the step from 20.2 to 22.4 is the host: in turn on a busier one, that build took 24.5, 23.0 and 23.2 ms, and 6cf052e0 took 23.6, 23.6 and 22.4.

| Work | Its own gain, of all CPU | How that is known |
|---|---|---|
| [Fewer copies of a request](fewer-copies-of-a-request.md) | 5%, and 13 kB | Three runs each, in turn |
| [The link to workers](cheaper-checks.md) | 3% | Profiles |
| [The door's calls](what-an-order-costs-its-door.md) | 2 to 3% | Profiles. A whole run showed none |
| [Arithmetic](an-operators-arithmetic.md) | 1% with IFMA, and none on this machine | A benchmark of the kernel |
| [The lab](the-labs-cpu.md) | None | One `lantern` cost 25.9, 23.3 and 24.4 ms under the old lab, and 24.2, 24.3 and 24.6 under the new, in turn on a busy host. An earlier try was void: its host took half of the CPU, and most owners were not served |

**Why half is missed.** Four efforts each set out to halve one part by structure, and each found it flat. What remains is mostly what the rules ask of all seven: [a quarter is the test of RSA keys](cost-without-ifma.md), and a quarter is the kernel, chiefly its sockets.
The wrong guess was that the door and the copies were where the time went. The seven's common work is about three quarters of the sum.

## The last figures, at caf4a466

Three runs each, in turn, on the quiet machine of 32 cores. It waited 111 s for its host in the first run of dae14858, and under 8 s in the others.

| For a certificate | dae14858 | caf4a466 |
|---|---|---|
| All seven, ms | 29.75, 29.30, 29.34 | 22.39, 20.35, 20.91 |
| The busiest | 5.21, 5.10, 5.12 | 4.01, 3.64, 3.73 |
| The lab | 7.10, 6.92, 6.86 | 3.55, 3.24, 3.34 |
| Written by a core, kB: the mean of seven | 36.3, 35.7, 36.0 | 10.2, 10.2, 10.2 |
| The median wait, s | 4.30, 3.97, 3.97 | 3.56, 3.52, 3.56 |
| Unfinished at the end, of 49,600 | 55, 55, 50 | 38, 38, 39 |
| In `seconds.toml`, for 50 s: the median wait; its p99 | 3.56, 3.52, 3.49; 12.6, 12.6, 12.5 | 3.00 each time; 12.2, 12.2, 12.5 |
| Its finalize: the median; the p99 | 1.6; 2.8, 2.7, 2.3 | 1.6; 2.4 each time |

The step from 0.77 is mostly [the new test of RSA keys](squaring-by-transforms.md), which gave 5% by itself.

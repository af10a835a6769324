# Feeding mirrors without slowing issuance

**Problem.** Three hundred mirrors want each new batch at the same moment, 4.5 GB in all. Others want days of history,
and some ask and never read. An operator must serve them while it acknowledges requests and closes batches.

## The design

- **Three fixed shares**, for heads, the two newest batches, and history. With one queue, a relying party's 50 kB view
  would wait behind every mirror's turn. Fixed shares waste what is idle, and in return their sum is a hard bound.
- **One currency.** Bundles are sent as stored, so CPU and disk follow bytes. Requests and computed tiles are charged a
  flat number of bytes, and there is no second limiter.
- **Eviction, and no fixed limit for each address.** Behind a proxy all readers share an address. When a share is full,
  the reader that has been stalled longest makes room. Addresses that compete get [equal parts](#one-greedy-reader).
- **A small tip to wait on.** A long poll on the view would send 50 kB from each of seven operators at the fifth
  signature, and again at later ones. The tip is about 1 kB, and a mirror fetches the window from one source.

All runs below were on one 32-core machine that other work kept at a load average of 30 to 440. Mirrors and operators
shared its kernel and memory. [docs/reference/mirror-lab.md](../../internal/lab/mirrors.md) says how to repeat them on separate machines.

## 300 mirrors and one batch

Seven idle operators held one batch of 250,000, and were frozen while 300 empty mirror processes started. From the thaw
until every mirror served the batch took **11.0, 11.1 and 11.3 s**, against a target of 30. The fresh shares alone allow
9.5 s, so the limit sets the time. The mirror that was sampled used 0.5 CPU-seconds and 24 MiB. This stands in for a real
publication, and has no real network.

## 100 mirrors catching up, and 700 readers that read nothing

`scenarios/catch-up.toml` cut to 3,000 requests in each 10 s batch, with `lantern-lab fleet --mirrors 100 --stalled 700`
writing to memory. The mirrors took 9 to 11 GB in each run, and were still behind at its end. The three cases ran by
turns. Times are in milliseconds, for runs 1, 2 and 3.

| Placement | Case | Close to publication, median | Acknowledgement, p99 |
|---|---|---|---|
| All on the same cores | No fleet | 22.9, 23.2, 13.9 | 21.8, 20.1, 18.4 |
| | Fleet | 26.6, 35.9, 20.8 | 244.8, 58.4, 51.3 |
| | Fleet, and the pause below | 30.9, 32.5, 19.2 | 124.4, 108.2, 28.2 |
| Fleet on ten other cores, at low priority | No fleet | 24.8, 29.7, 25.3 | 20.3, 25.6, 19.7 |
| | Fleet | 27.1, 35.9, 26.3 | 30.0, 38.8, 31.2 |
| | Fleet, and the pause below | 46.0, 30.0, 32.8 | 333.2, 23.9, 48.8 |

The target is 1.25 times the run without the fleet. With the fleet on its own cores, publication meets it (1.09, 1.21,
1.04), and **acknowledgement misses it** (1.48, 1.52, 1.58, which is 10 to 13 ms). On the same cores both miss. These runs
cannot say how much of that is the operator's own work: on loopback a sender also pays for delivery, and the load average
was higher with the fleet. The busiest operator's CPU rose by 1 to 4 s in a run of about a minute, and its
peak memory from about 165 to about 315 MiB. No run had a violation. The starved mirrors of the second placement took up
to 33 s over a new batch.

## On separate machines

The operators were on seven 4-core machines 90 to 300 ms apart, and the mirrors on 1-core machines of their own. One run each.

| Run | Worst publication | Acknowledgement, p99 |
|---|---|---|
| `catch-up.toml` alone | 0.490 s | 0.582 s |
| With 100 mirrors catching up and 700 stalled readers | 0.519 s | 0.588 s |

Both are within 1.25 times. The 6 ms added to an acknowledgement is like the 10 to 13 ms above: it is the round trips that make it small.

With 300 mirrors on 30 machines, each of three real batches of 250,000 reached the last mirror within 9.9 s. Publication
stayed at 0.56 s or less. A reader that wants the whole new batch in those ten seconds takes its turn among the 300.

## From 9.9 s to under 5

The 9.9 s was the limit and nothing else: 4.5 GB through seven shares of 64 MiB/s is 9.5 s. Five seconds needs 1 Gbit/s from each of seven operators, or
fewer bytes from them.

| Option | Result |
|---|---|
| Lend the idle shares to the fresh one | 4.8 s at best by arithmetic, and 6.7 s with two operators down |
| Smaller batches | An entry is 59.5 bytes, of which 32 are a key's hash |
| Mirrors feed each other | Already possible with `--source`, and the way to go beyond 300. As a default it needs a list of mirrors that somebody keeps |
| A higher limit at all times | Any reader could then take 2 Gbit/s during a close |
| A larger bucket, filled while idle | One reader can keep it empty |
| **Four times the rate, for five seconds after publication** | Chosen. No reader can start it or spend it early, and it falls as far from the next close as can be |

`BenchmarkSpread` has 300 real mirror processes, and seven read interfaces in one process, on one 32-core machine with its files in memory. Other work kept the load
average at 40 to 250, and the mirrors themselves need 75 CPU-seconds a batch. Seconds until the last mirror:

| Case | First run | Second run |
|---|---|---|
| No rush | 10.5, 9.7 | |
| Rush | 5.5, 5.1 | 3.3, 4.3, 4.7 |
| Rush, two operators down | 4.7, 6.2 | 4.2, 3.9, 3.6 |

The rates alone allow 2.4 s, and 3.4 s with two down. It was not run on separate machines, nor was acknowledgement timed during a rush. An operator with less than 2 Gbit/s
will have its link full for those seconds, and should set the limit.

## One greedy reader

Turns first went to connections, so a reader with many took most of a share, and could fill its room. A fixed limit for
each address would have slowed a lone mirror, and was not built. Each address now has one place in the rate limiter's queue,
which is first come, first served. So parts are equal, and nothing stands idle.

An empty mirror copied 10 million entries from one source on loopback, at a load average of about 45.

| Case | Before | After |
|---|---|---|
| Alone, at 4,096 MiB/s (three runs, by turns) | 1.98, 2.30, 2.67 s | 1.85, 2.47, 2.39 s |
| Alone, at 512 MiB/s | 4.3 s | 4.2 s |
| The same, beside 200 connections from another address | 28% done after 25 s | 8.8 s |

The 300 mirrors were not timed again.

## What failed

**Pausing history at the close.** The guess was that history reads compete with the tally and the votes, so commit
53bd0d4 held them back from just before each close until its batch was served. The table shows no gain: history is only
32 MiB/s, and little of a core. It was removed. It might help where the link is narrow, which was not measured; there,
lower `mib_per_second`.

**Runs sized before a crowd came.** A mirror asks for as many bundles as its source should send in two seconds. When 100
mirrors arrived together, runs sized on an idle operator took over the 10 s timeout, and the mirrors logged 294 to 381
failures of honest operators in each run. A run that times out after a fair number of bundles now only lowers the source's
measured speed. Later runs logged 0 to 2.

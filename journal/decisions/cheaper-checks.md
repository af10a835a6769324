# Cheaper checks, and a cheaper link to workers

Every operator makes every check, so these count seven times. The aim was to halve the link, the checks and the fixed cost. **Only the link was rebuilt, and the checks cost what they did.**

## Where the time went

From profiles of a81975a7 at 620 a second, with one worker each: 163 s of CPU over all seven.

| Part | Share | Of that |
|---|---|---|
| Visits | 14% | The kernel 9%: close, connect, write and socket, in that order. TLS to sites 3% |
| DNS | 7% | Sending 1.7%. The rest is flat |
| The links | 6% | CBOR, the writes, and HTTP/2's goroutines and copies, about a third each |
| Go's scheduler and `sysmon` | 5 to 9% | `sysmon` is in no profile of Go's, so the upper figure is the unexplained rest |
| The core's scheduling of checks | 2% | |

**Wake-ups are not the fixed 0.4 cores.** At 62 a second an operator takes 0.36 cores, and `perf` gives the scheduler and `sysmon` 0.05 of them.
The rest, beside the orders themselves, is mostly the slices' signatures, syncs, and clearing the pages of a growing heap.

## The link

A link is now a TLS connection of its own. ALPN names its path, so the hub keeps one port, one roster and its limits, and calls that are streamed stay on HTTP/2.
An item is a length and a binary encoding. Workers write at one beat and cores at the next, so an answer that is ready at once waits 4 ms, where it waited 4 or 8.
An empty frame each second stands for HTTP/2's pings, and a last frame tells a worker why it is refused. The program no longer has Connect or CBOR.

`BenchmarkCore` has both ends in one process. For 30,000 requests it took 7.7, 7.1 and 5.9 s of CPU at a81975a7, and 7.1, 6.4 and 4.3 s after, in turn on a crowded machine and with other changes.
By the profiles the gain is about 3% of an operator. **It was not timed by itself on a whole consortium.**
It is about 280 lines more code, not less: two thirds of them are the encoding that reflection gave for nothing. A test fills every field by reflection, so one that the encoding forgets shows.

## What did not pay

These ran in `BenchmarkScenario` with `reissue*0.4`: one validator and no link, under `perf`, on a crowded machine. Each ran once or twice. That validator is about a quarter of an operator.

| Tried | Of the validator | Why it is not kept |
|---|---|---|
| [A socket makes the next connection](../experiments/sockets-used-again.patch), after `connect(AF_UNSPEC)` | 2% | Linux lets the socket's sequence numbers run on, so the last site could forge the next one's answer. It is safe only to the same address, which was 47% of visits |
| [DNS queries wait for the beat](../experiments/queries-on-the-beat.patch), and go in trains by size | 1% | Each lookup waits up to 4 ms more. Padding would fill the trains, but RFC 7830 forbids it in the clear |
| [No ML-KEM in a visit's first hello](../experiments/classical-hello-first.patch), and a second connection if that is refused | 1 to 3% | A fallback is not worth 0.8% of an operator |
| A beat of 8 ms; of 16 ms | 5%; 10% | Nearly all of it is wake-ups that a worker's clients cause anyway, and every step waits longer |

The wrong guess was that larger batches would warm the caches. With four times the batch, each system call cost the same.

| Not built | Why |
|---|---|
| A lookup and its visit in one trip | The core gives each host's turns, and learns the host from the lookup. A worker would need a share of every host's limit. Estimate: 1% |
| No report that a step has begun | It is 18 bytes in a write that goes anyway, and the core's queues, its clocks and its doubts of a worker rest on it. Estimate: 0.2% |
| One channel for each wait, in place of a `select` of three | The poller would have to keep the deadlines and watch the contexts. Estimate: 1% |
| Fewer queries | A name takes A, AAAA, and CAA for itself and its parent. The rules need all four |
| Tickers on one phase | They are under a tenth of the wake-ups |

## One processor for a light load

With two processors, Go wakes a second thread for almost every goroutine that becomes ready. The validator alone, at 0.2 cores, took 629 µs a request with one, and 761 with two.
At 0.45 cores on a crowded machine, one fixed processor fell behind by seconds. So [the patch](../experiments/one-processor.patch) has `pace.FitProcs` use one under 0.8 cores, and bring the second back within 24 ms.
It ran in turn with 9b210092, for 30 s at 620 a second. The lab's nodes had it too. The host was short of CPU, unevenly.

| | Without | With |
|---|---|---|
| Seconds that the machine waited for its host | 248, 175, 100 | 432, 122, 398 |
| All seven, ms a certificate | 25.2, 23.5, 23.5 | 24.3, 23.4, 24.3 |
| The cores, CPU-s | 157, 142, 141 | 141, 133, 140 |
| The workers, which were too busy for it | 308, 294, 295 | 304, 301, 305 |
| The median wait, s | 3.97, 4.17, 3.78 | 8.80, 3.93, 8.21 |

The cores may gain 6%, and the sum gains nothing. The last run with it also broke `P4/unsettled`, which was not traced. The long waits may be the host's, or one thread may suffer more from a host that takes it away.
**It is not kept.** On a quieter host it [made the wait longer too](squaring-by-transforms.md#one-processor-for-a-light-load-again).

# Checking every certificate of a very large run

## The problem

A figure counts only if every certificate of the run was verified, and the longest run has 40 million. The sites,
the load and the observers are on different machines, each process has 20,000 open files, and only small files come
back. A site must also be able to lie to one operator without trusting anything that the operator sends.

## Choices

These were settled by arithmetic, and the other options were not built.

| Question | Chosen | Not chosen |
|---|---|---|
| How do the sites know what to serve? | A site, its keys and its request are a function of the seed and a serial number that its name spells out. | The load registers each site: one more call for each request, and 40 million objects at the sites. |
| How does a site know who is asking? | Each operator has its own resolver, HTTP and TLS port. | The source address: operators on one machine share it unless they are told to bind another, which is their word again. |
| What do the sites remember? | One bit for each site and operator, set when every name has been shown. | A line for each answer, 2.6 kB a request in `smoke.toml`. The record still has these, for all sites or a sample. |
| Who checks P1? | The observer, on every entry of the log. | The load, on every certificate. It would miss an entry that nobody asked for, which is the forgery that matters. |
| Who is asked for outcomes? | Operators that are not declared liars, 1,000 at a time, so that any wrong answer is a violation. About 16 owners a batch also use `client.Wait`, liars and all, and must end up the same. | `client.Wait` for everyone. It is built to get past wrong answers, so it would hide an honest operator's. |
| How are times merged across machines? | Histograms with buckets 1% apart, rounded up, and an exact maximum. | Every sample. |

Generating an RSA key for each site would be far too slow. A modulus here is the product of four primes from pools of 64, which
looks the same to a CA. The primes come from the seed, because the observer must derive the key that the load sent.

`ack_s` counts from the first attempt, so a load that falls behind would look fast. `ack_from_due_s` counts from the
planned time, and `burst.toml` is bounded on that.

## Can the judge fail?

`internal/lab/trial` runs the load and observers against a CA that is corrupted in one way at a time, and
`internal/lab/observe` is shown forks, early windows, gaps and stale sources. Each breach must be reported under its own rule.
`internal/lab/sites` shows all 21 behaviors to the real validator, and the sites' log must agree with its verdicts.

The first of these found two faults in the lab. A second opinion was sought only from operators that had the newest
batch named in any answer, so one wrong batch number switched the comparison off. And a run with an unusable
certificate waited out its whole `drain` for clients that had nothing left to learn.

## The resolver was a bottleneck

A run of 63,158 requests on an overloaded machine (load average 150 on 32 cores) rejected 1,020 good ones, mostly
because CAA lookups got no answer. The overload was enough to explain that, but the profile had a sixth of the lab's CPU
in goroutines that each sent one delayed reply, through one socket for each operator. Go serializes writes to a socket.

`go test ./internal/lab/sites -bench Resolver -benchtime 500000x`, on 8 cores of that busy machine, three runs each,
in turn. CPU includes the benchmark's own client.

| Option | µs a query | CPU-seconds |
|---|---|---|
| One socket, a timer and goroutine for each reply (before 522b777) | 10.6, 9.9, 9.9 | 12.3, 12.0, 12.0 |
| 16 sockets with `SO_REUSEPORT` (522b777) | 7.0, 6.6, 5.8 | 10.0, 10.0, 10.3 |
| And a table of delayed replies, with `recvmmsg` and `sendmmsg` (kept) | 7.0, 5.7, 6.2 | 8.3, 7.8, 7.8 |

The last two are equally fast; the last was kept for its CPU. The web servers stay on `net/http`.
`GOGC=400` took the lab's own CPU for 6,316 requests from 23.8 and 24.6 s to 22.7 and 22.5 s.

## What the lab costs

15,000 requests with the mix of `mass-reissue.toml`, at 750 a second, with each part in its own processes on one busy
machine: the sites used 39.1 CPU-seconds (2.6 ms a request, for all seven operators), and the load and observer 9.7
(0.65 ms). At so low a rate many packets each wake a thread, so these are likely to be upper bounds.

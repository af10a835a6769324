# Keeping failures away from good requests

The shortened time-outs and the pauses for 429 that are described here were the first release's. [admission.md](../superseded/admission.md) says why they went.

A fifth of requests fail, many by silence. If half of those were silent, then at 14,000 a second and a 30 s time-out they would hold
42,000 sockets, and a process has 20,000. So silence has to be cut short, without rejecting sites that are only slow.

A check is two steps, lookups and a visit, and each waits in a pool as a list node, with no goroutine. While a pool is over a quarter
full, or a target has a queue, a step gets four times the recent answers' time, and at least 1.5 s. A name that met silence is retried in separate
pools, with double the time at each attempt. The price: under a flood of silence, a site slower than that passes only on a retry, which queues with the silent ones.

## Wrong guesses

| Guess | What showed it wrong | Now |
|---|---|---|
| A target should not be hurried until it has answered once, lest it be merely slow. | With the machine overloaded, good names under the busiest domain timed out once, and took up to 127 s in all. In the retry pool hardly anything answers, so we took them to be waiting behind silent neighbours that each had 30 s. | A queue is enough. A slow target's first checks still get the full time, and teach the pool its pace. Targets start wider in the retry pool. |
| A fixed rate of starts keeps the run queue short. | On machines short of CPU, the operator's loop and links waited behind thousands of runnable checks, and peers looked dead. | The pools read the runtime's count of runnable goroutines. |
| A host's `Retry-After` should pause the whole host. | Reading the code: any tenant of a shared host could stop it for half a period. | The name waits as told. The host waits 15 s at most, and its bound has a floor. |
| A site that passed a moment ago shows that our network works. | The test that closes a firewall got a no: the pass came just before the failure. | Only a pass after the failure counts. |
| `accounturi` should begin with a URL in the policy. | RFC 8657 requires a CA to recognise its own account URLs, and a front door can be configured with another. | The thumbprint decides. |

## Two ways to starve an urgent job

Both were found by reading, in the hunt for the rejections under lasting overload that [overload.md](overload.md) describes. Each has a test in
`schedule/pool_test.go` in which the urgent task does not run in the time allowed on the old code.

| Fault | Now |
|---|---|
| A job is spare until its parcel has enough holders, and nothing tells the pool of the change. The pool asked one spare job at each start, but always from the earliest cohort, and put it back there. So while any decided job of an earlier cohort waited, no later one was asked. | All spare jobs are asked in rounds, eight at each choice. |
| A job that had stepped aside at a busy host went before all arrivals, whatever its priority or batch. Three such hosts can fill a pool. | A host's queue goes first only if its best job ranks as high as the best arrival. |

Hosts with a queue still take equal turns among themselves, so one with spare work can slow one with urgent work, but cannot stop it.

## The run queue

`BenchmarkBurst`, 30,000 requests at once on one core, beside a goroutine that works 2 ms and sleeps 1 ms by turns. Two runs each:

| | That goroutine's lateness: median | Worst | Requests a second |
|---|---|---|---|
| Fixed rate only | 25.5, 3.3 ms | 143, 72 ms | 4,800, 4,950 |
| A fifth of the rate while the run queue is long | 0.4, 0.4 ms | 12, 8 ms | 2,690, 2,710 |

The first row is faster because it takes the other goroutine's CPU. Stopping altogether while the queue is long was not chosen: a flood at the
front door would then starve validation of requests that were already acknowledged.

## The canary does not pause validation

Holding the pools while the canary fails would save some CPU in an outage, but a mistyped `canary_zone` would then stop all issuance at that operator.
An answer, right or wrong, needs no canary, so only failures wait for it.

## A resolver that drops some queries

Such a resolver passed the canary, so its losses counted against names, and the pools did not slow down. In a lab run at a load average of 150,
where the kernel dropped UDP packets, 1.7% of good requests were rejected for that.

Timeouts cannot be the sign of overload, since anyone can submit names whose servers are silent, and would then set the pace for all. So a
control query follows every 64th query (`resolver/gauge.go`). It is sampled by query and not by time, because losses come with bursts.
`TestOverloadedResolverRejectsNothing` offers 3,000 good requests at once to a resolver that answers 3,000 queries a second. Three runs each:

| | Rejected | Queries sent | Dropped |
|---|---|---|---|
| Canary alone | 1,999; 2,002; 2,212 | 93,741; 95,502; 95,576 | 88,434; 90,396; 91,021 |
| With controls | 0; 0; 0 | 34,293; 34,438; 34,724 | 24,480; 24,626; 24,971 |

Drops remain, since a burst sets out before the first control is missed. Not solved: a resolver that answers from its cache and drops only
recursions passes the controls. A link that always loses over a fifth of its packets holds lookups near 250 names a second in each tier.

## Read against the standards

RFC 8657 and RFC 8737 were read in their late drafts, and RFC 8659's grammar and its section 4.2 as quoted by other implementations, since the final
texts were not at hand. The one mismatch was `accounturi`, above. Boulder also requires the tls-alpn-01 certificate to be self-signed and to have no other
extension; the verification steps do not, and Lantern does not. Of the Baseline Requirements' weak keys, Debian's are not checked, for want of the list.

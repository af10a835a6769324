# Checking on other machines

**The problem.** An operator was one process. On separate 8-core machines it was full at about 5,200 certificates a second, and two
thirds of that was lookups, visits, signatures and the test of RSA keys, none of which needs the signing key or the disk.
[serving-workers.md](serving-workers.md) has the other half of a worker.

## Where to cut

| A worker gets | For | Against | |
|---|---|---|---|
| A whole request, and runs a validator of its own | The fewest messages | A host is known only after its lookup, so work cannot be shared out by host, and each worker would find a throttling host's rate for itself. Whether a verdict is still wanted changes many times a second, and would have to follow the request. A lost worker loses minutes of state | Not built |
| One step: a lookup, a visit, a key test | A host's limits, the order of work, the retries and the evidence stay where they were. A lost step is simply taken again | Two messages each way for each name, and the core keeps a scheduler that sees every name | Built |

The scheduler and the link then cost the core about a quarter of its CPU at 40,000 names a second. That is the price of keeping each host's
limits the operator's, and it is the first thing to share out if a core must go much faster.

The cut was made in the process first. `Validator` decides, a `Checker` takes steps, and the `Prober` that does the work is the same in both places.
The whole suite of `validate` passed against it before any socket was involved.

## What went with it

The meter, the forecast of slots, the glance and the slots that were reserved for ACME all served a prediction that [the line](the-line.md) no longer makes.
The pools lost their goroutines, their rate and their look at the run queue, which moved to the machine that has the CPU.

The canary moved to the checker too, since each machine has its own resolver. It used to keep failures through an outage, and wake them at its end.
Now a step waits for one probe and comes back marked as the checker's own fault, and the core tries it again later. That costs up to 15 s after an
outage, and needs no list of waiting names that two machines would have to agree on.

**A wrong guess:** that the quick rules for keys had to move as well. We built that, as a field of the first step and a step of its own for ACME
orders. Then we measured them: 10 µs for RSA, less than the trip. It was taken out again.

**A regression.** When the CPU had no room, a starter waited a millisecond and then started one step for each core. Under real starvation that
millisecond is a whole turn of the run queue, so on one slowed core an operator issued 4,221, 3,477 and 4,214 a batch, where the old pools issued 8,424, 6,853 and 6,771.

| After the wait | Good requests issued in three batches |
|---|---|
| Start 16 | 8,824, 6,415, 3,926 |
| Never look at the run queue | 8,769, 6,253, 4,634 |

These are alike, and the look stays, since it is also how a slow worker gets less work than a fast one.

## How much each gets

A worker says how many steps it wants queued, and reports each as it begins. The core gives a step to the worker with the shortest queue, and keeps
the rest in its own order of urgency. So no worker's speed is configured or estimated, and "started" means the same in the process and out of it.

## The link

| Option | Verdict |
|---|---|
| One gRPC or Connect call for each step | Not built: 80,000 calls a second, each with its goroutines and headers |
| A Connect stream of protobuf batches | Needs generated code, and a second set of types beside `Step` and `Result` |
| A Connect stream of CBOR items, many to a message | Built, and later replaced by [frames on TLS](cheaper-checks.md) |

HTTP/2's pings find a dead, hung or cut-off worker within four seconds, so the link has no heartbeat of its own. A reader then found that a worker
can answer pings and do nothing else: see [review-of-workers.md](../reviews/review-of-workers.md).

Each message at first grew from nothing, a thousand times a second, which was 14% of all that a core allocated. Buffers are now used again.

## Credentials

A certificate authority for workers would need a list of revoked ones, and a clock. Deriving the core's key from the operator's would end every credential
at a change of keys. So each end has a self-signed certificate that the other knows byte for byte, and the core's folder is the list, as with ssh.

## What the first runs on separate machines showed

Seven operators 90 to 300 ms apart, on 8-core machines, each worker with its sites beside it. One run each.

| Run | Issued in the first batch, of 60 s | Found |
|---|---|---|
| No workers, 7,000 a second offered | 315,607 | |
| Three workers, 15,000 offered | 799,630 | The line was full while no name waited at any validator, and workers were a third idle |
| Four, 20,000 offered, with holds over 5 s and not 2, and the link's buffers | 998,140 | The busiest core was the limit, a quarter of it in the collector |
| The same with transparent huge pages always on | 996,698 | **A wrong guess.** The profile was full of cache misses, and we hoped that they were the TLB's |

Room takes about a second to become work: a heartbeat, the door's turn, a parcel across an ocean, and its proofs. Names with silent name servers also sit
in the allowance for a whole time-out. With a span of 2 s that left too little. At the real period the span is two minutes, and none of this shows.

ACME at first collapsed in its second batch, with two workers as with none: 88,497 and then 25,860. The cache of orders kept 65,536 names, which at that rate is a few
seconds, and each call about an order of 100 names then read all of its parts from the disk. With a cache that lasts at least 10 s, three batches had 110,495, 115,397 and
about 110,000. In the same profile, each download of a certificate read and checksummed its whole parcel: 12 GB a minute, a quarter of all that was allocated.
A core now remembers where each request lies, reads only that, and checks it by its ID.

# A liar's reading of the late changes

Late answers, the collector's limit, the caches and shortcuts for speed, and the mends of three earlier reviews had been read only by their authors.

## Shedding is gone

An operator that was short of disk deleted outcomes over a week old. It then could not tell who had ordered an entry, and with two liars that stopped revocation by account.

| Option | Why not |
|---|---|
| Keep only each entry's account | It is checked against the request's ID, which needs the request: that is most of the list. Peers could not fetch it either |
| Fetch a shed list when a revocation needs it | Disks of one size run short together, so nobody may have it. Anyone could make a short disk fetch whole lists |
| **Shed nothing** | Chosen |

Shedding had needed three exceptions in the verdict, each found after the last: a revocation with no origin, a guard against its neighbours, and a second
request in case the door guessed wrong. All are deleted. The price: a disk too small for 14 days of outcomes reaches "only revocations", where it used to lose
a week of them. This replaces the first step in `disk-budget.md`.

## Faults

- **A core that was out of files dismissed every worker.** To keep the old list would let a thief who uses up the files outstay its dismissal. `stat` needs no file, so a worker stays only while its file is the same.
- **`worker credential` gave away whatever a link led to.** It runs as root in a folder that the core's user owns. `Lchown` would still follow a hard link, so it changes only the folder and the files that it has just made.
- **Late answers trusted their own count.** The kernel resets closed connections beyond one limit for the machine. Other processes add to that, and so does a client that acknowledges nothing.
  The kernel's count is now read. The test fakes that count: no kernel was brought to its limit.
- **A liar could have all open questions sent again at will,** by dropping its link. In ten seconds of that it was asked 23 times for one challenge. It is now asked again at most every 2 s.
- **The order cache counted names, not their size.** By calculation, long ones could make it 265 MB.

## Was the lost order of `ci/worker-faults` only expiry?

It was expiry, but the workers' faults brought it about. Each run had 900 good requests:

| Run | Lost | Longest order |
|---|---|---|
| Lifetime 3 (an order has 8 to 16 s), four seeds | 2 in all: five names, dehydrated, at the door whose worker hung | 9.7 s |
| Lifetime 3 and no faults, those two seeds | 0 | 5.1 s |
| Lifetime 4 (16 to 24 s), those two seeds | 0 | 10.2 s |

That client takes 5 s for five names, and a hung worker takes 5 s to find, as designed. So 8 s cannot be met. But lifetime 6 allowed 32 s, and
would have passed a worker that took 25 s to find. It is now 4.

The lab's balancer also tried workers that were down while another was up, which real ones do not. And it tries them all when none is up, which the manual did not ask of
a real one: without that a core's restart is a 503. Both are mended. HAProxy itself was not run.

`on_time` had come to divide by requests that had two batches to make. They now count only when they are late.

## Read, and left

- Every late answer follows the poll's signature check. Its nonce stays good for 2^24 calls.
- The soft memory limit leaves at least a third of the live heap free, and the older rule a quarter. So it cannot make a large heap collect more often. Not run at 2,500,000 a batch.
- The plain readers of JSON hand anything with an escape, a repeat or an unknown member to the general ones. A receipt that is copied unscanned is always the door's own.
- A request read from part of a parcel is checked against its ID.
- The `fq` queueing discipline drops packets that are due over 10 s ahead. Late answers have not been tried under it.

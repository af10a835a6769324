# What happens when there is more work than machine

Every drill at CI size passed on the day the operator first ran. The faults here appeared only at
full size, and the first two only on separate machines. In each, the system did not just slow down: it
did *more* work the further behind it was, or the wrong work first.

## 1. Fetching what was only late

**How we knew.** Seven 8-core machines were offered 14,000 requests a second. After 13 s each said that it
could reach only one to four operators, with a fifth of its CPU idle. Batch 0 was not published in the
30 s that we waited. The busiest had sent 2.8 GB in about 100 s, several times its share of the parcels,
and 8% of its CPU went on walking chains of incomplete records.

**Why.** A record names a parcel, and is small, so it overtakes the parcel. After half a second the
operator took the parcel for lost and asked a holder for it, and half a second later asked another. Each
copy lengthened the queues that had made the first one late.

| Option | Verdict |
|---|---|
| Ask only once the sender's stream has visibly passed the parcel | Exact for an honest sender. A liar never lets its stream pass, so it needs a time limit too, and then it is the next option with more parts. Not built. |
| Wait longer before a parcel counts as lost | Kept: a twentieth of a period, at most 2 s. By itself it lets a liar that withholds a parcel delay everyone's validation by that long, so holds now count before their record is complete. |
| Bound what is asked for at once, and do not ask again while the peer is still sending | Kept: 4,096 requests' worth across all lanes, where it had been 16,384 for each. |
| Keep the queues short in the first place | Kept: a front door has at most 8,192 requests on their way to a receipt. The rest wait at the door. |

With these the links stayed up under the same load, and the bottleneck moved to validation.

**A wrong guess.** We first blamed the scheduler, since the same log lines had appeared on a shared
machine at a load average of 200. That was a second, real fault: Go has no priorities, and thousands of
runnable checks starved the loop. [validation-scheduling.md](validation-scheduling.md) has its fix.

**It came back.** With validation made faster, the same load left the three slowest machines behind on
parcels, and one batch took 103 s and eleven rounds: only four operators had the cut's data. Their
peers' queues were full of answers to fetches. The bound of 4,096 had a hole: each tip was allowed a
little beyond it, so that a liar's could not take all the room, and an operator that is behind knows a
hundred tips on the same few chains. Answers then waited in line behind ones that were a minute stale.
Now only the oldest part of a chain has that allowance, and an answer that has waited 2 s is dropped.
In the same run again, the worst batch took 1.5 s, and no good request was refused or rejected.

## 2. Fairness that starved the oldest

**How we knew.** `quorum-lost.toml` on seven 4-core machines offers 4,300 requests a second, and they
validate about 3,300. After each outage, about 40,000 good requests were rejected at their last chance.

**Why.** Accounts took turns at the validator, so that none could starve the rest. Under lasting overload
the quiet accounts' new requests then always went before a busy account's old ones. The backlog was
bounded, but not the time that a request spent in it.

**Fix.** Earlier batches go first, and accounts take turns within a batch. A bound on the backlog is then
a bound on the wait. The default `intake.rate` also fell from 2,500 to 1,000 a core, which is nearer to
what these machines do with a realistic mix.

That left 59 of 1,500,000 rejected. The ten that we read had a yes from the four quietest operators and
nothing from the three busiest. The busy three had stopped holding, as designed, so there were no receipts. But the quiet
four's front doors went on offering, and four holds are enough to start a request's two chances and to
oblige all seven to validate it. Refusing a hold shed no load at all. Operators now say in their
standings that they are busy, and a door refuses at once unless five are not.

## 3. Work that joined the queue at its front

**How we knew.** `scenarios/ci/slow-validators.toml` failed once at 74c6ee8, with 7 of 1,056 acknowledged good requests rejected. We
then ran it 24 times, eight at once, and kept the records. Two runs failed, by one request each. The records also showed something that the
test's bounds had let through. Every operator visited 60 sites a second from start to end, yet receipts fell from 90 a second to 15.
By then three quarters of the work went on requests that nobody had a receipt for.

**The guess**, made before there was a record, was that one hold starts a request's two chances and its receipt comes late in the second.
It fits neither failure. Both requests had almost a period or more from their receipts, and waited 3.9 and 4.6 s behind a backlog that was
meant to be 2 s. Reading for how that could be turned up five faults. We fixed them together, and do not know each one's share:

| Fault | Fix |
|---|---|
| A parcel joined the backlog only at its third hold. An operator with a little room held everything that it was asked for, and the bill came later, all at once. | An operator's own hold starts the checks, and each hold counts against the next. |
| Checks were ordered by the batch in which their parcel was *packed*. Stalled offers of batch n were held all through n+1, and each went ahead of, or level with, promises that were nearer their end. | They are ordered by their first chance. What an operator had no room to hold goes behind what it has held. |
| An operator refused to hold a parcel that three others held. It had to validate it anyway, so the refusal saved nothing and wasted six others' work. | Such a parcel has a little more room than a new one. |
| A hold assumed a whole period ahead, also for a request that was already on its last chance. | It is held only if it would be done by the middle of that period, or is decided already. Such requests travel in parcels of their own. One that has been rejected for want of verdicts gets no receipt, but the answer `lapsed`. |
| The validator looked for promoted checks only in its oldest cohort, and let a busy host's spare work pass urgent work elsewhere. | See [validation-scheduling.md](validation-scheduling.md). |

| Runs, eight at once | Failed | Issued, of 3,600 offered |
|---|---|---|
| Before: 24 | 2 | 818 to 2,063 |
| After the first four: 8 | 0 | 1,552 to 1,887 |
| The same at a load average of 158: 8 | 0 | 1,216 to 1,502 |

With all five fixes, the 21 CI scenarios then ran 16 times each on idle 4-core machines. Two runs found no scenario file, and the other 334 passed.

The fourth fix also closed a case that the simulator had been told to excuse, 15 times in 100,000 seeds: a liar's copy with a broken
proof starts the chances, an outage keeps the owner's copy out, and the receipt comes too late. We thought of stopping a broken copy from
starting them at all:

| Option | Why not |
|---|---|
| Count a parcel only with three holds in the cut | A receipt and a cut are sure to share only one honest operator. |
| Give a request more time when it is held again | A liar can have any request held again, and P4's two batches would become three. |
| Treat a record that holds a broken proof as invalid | It puts signature rules into what all must agree on. Two releases that differ on one odd signature could halt the log. |
| Hash the proof into the ID | Whoever can reshape a signature could enter a request twice. |

So a liar and an outage together can still use up a request. They can no longer do so after promising it.

The same reading showed that an operator whose resolver had failed went on holding, up to half a period of work that it could not do.
It now stops at 16 requests. Stopping at none was the first idea, but a wrong `canary_zone` at three operators would then end all issuance.

## 4. Memory

Go lets the heap double between collections. At 250,000 requests a batch an operator had 550 MB live
and about 1 GB resident, and ten times the batch would have needed 6 GB or more. The operator now sets
the headroom itself: at least 256 MB and a quarter of the live heap ([cpu.md](../superseded/cpu.md) has the rest of the rule).

At 2,500,000 entries, dropping the batch before last then stopped the loop for over two seconds after each
publication, long enough for all its peers to look dead. It now frees 20,000 slots at a step.

At 2,510,000 a batch the peak was then 3.6 GiB after four batches, and 4.9 GiB after sixteen with the larger headroom that
[cpu.md](../superseded/cpu.md) describes. The table of requests had a map that repeated each ID. It is now keyed by a 32-bit hash, with collisions chained
through the slots, and takes 67 MB for five million. With that and less headroom, the seven operators' peaks were 3.65 to 3.97 GiB after
seven batches, when all five outcome lists were in memory. That run was stopped there, so 4 GiB over sixteen is not shown. Of 2.3 GB live after
four, outcome lists were 0.6, the table 0.5, parcels 0.5, lanes 0.2 and the tally's cache 0.3.

## The test network's own limit

Traffic between the test machines goes through a tunnel with one thread. It saturated at about 5,000
validations a second for an operator, and dropped 1.2 million packets in 80 s. Runs above that rate
therefore put each operator's sites and resolver on its own machine, where they take about 2 of its 8 cores.

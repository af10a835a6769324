# Checking the promises with all faults at once

## The problem

Each scenario had one kind of fault. The waiting line, six passers, orders that end, the new handover, limits on
revocation and workers had never met in one run, and the checker had no rule for most of them.

## What the checker missed

| Gap | How it showed | Now |
|---|---|---|
| An honest operator that exits | A record with two exits passed | `P3/crashed` |
| A rightful revocation that got no receipt | By reading: it was skipped | `P4/not-revoked` |
| A second receipt moved a revocation's deadline | By reading: the latest counted | The first counts. A decision has a receipt for each part, so its last does |
| Entries later than a revocation's receipt were not owed | By reading | All of a request's entries are |
| A listed key entered again | No rule | `P1/listed-key`. No owner in the lab tries, so only a doctored record breaks it |
| Six passers; orders that end; finalize with no receipt | No rule | `P4/no-spare`, `P4/order-hangs`, `P4/bad-receipt` |
| The probe knew only the founders, and no workers | By reading | It follows amendments, and asks each worker |

`P4/no-spare` is narrow on purpose. A record does not say whom a door thought late, so the rule speaks only while six
operators have had no fault at all. It covered 1,699 orders in one scenario, and 45 in one with many faults. It would not
have found the fault below; `P4/good-failed` did.

A wrong guess: that an order's own door always shows a receipt. In `lost-disks`, three orders went from `processing`
straight to `valid`. That breaks nothing, and the rule now allows it.

## What the runs found

**A restart beside two liars lost acknowledged orders.** In `bare-quorum`, 2 of 2,400 good requests were rejected after their
receipts. One liar passed and withheld, one failed each challenge, and an honest operator was away for 43 ms in one case and 1 s in
the other. A broken link makes a peer silent at once, and with exactly five passers the door did not wait for a silent
sixth. So it said `valid` on four honest passes and a lie. The door now waits for one that has only lately gone. With the scenario unchanged, the next two runs lost none.

**The third run lost one, by a narrower way.** The door repeats a question only after 2 s, although the operator was back after 0.1 s of them. By then
that operator counted as late, and the order was at its last call, where late operators are not awaited. In a trial build that asks again as soon as
a peer is back, the operator visited that site 0.5 s after its restart, and the order was issued. `scenarios/bare-quorum.toml` keeps the case.

**A call held in a line outlived its door.** In `busy-handover`, 21 native requests waited about 19.5 s or more, while new ones
took 0.1 s, and 12 of them ran out of time. Ten of those last heard from an operator that an amendment had removed. Held calls are now let go when their door closes.

**The lab skipped a step of a runbook.** An old disk from before an amendment in force does not start until it is given the
current policy file. That is safe and documented, but it needs a person. The lab now does that step, as it did for an empty disk.

## Where the test was wrong

Two runs each lost one order of six names, from dehydrated, as expired. That client spends at least a second on each name, and with a period
of 6 s and `lifetime` 3 an order lives for 6 to 12 s, where a real one has an hour. One had waited 4 s for a paused worker, and the
other ran on two cores. Those scenarios now have `lifetime = 6`. Their seeds, faults, load and bounds are as they were.

`bare-quorum` lost two orders so on two cores. But a longer life would also hide the fault at the last call, so that file stays as it is, and CI has a
twin with the longer life. The twin loses three orders on the build from before the first fix.

In one run the lab moved an owner to an evicted liar's door, and counted it as lost at the honest door that it had left. Such an owner now goes on.

## What stays weak

- The lab moves a stock client whose call fails within 30 s after any event at its door. At a period of 6 s that is five batches, and in
  `all-at-once` 142 to 251 of 3,000 good owners were moved. Events that strike workers excuse nothing.
- `on_time` now divides by all good requests, and one that begins in the last 30 s of a period may take the next batch. So at an even load and a period of
  60 s, a bound of 0.999 allows about twice as many misses among the timely ones as before. Its clock starts earlier, which is stricter.
- These runs have 50 to 120 good requests a second. They say nothing about the full size.
- No worker in the lab lies or is cut off from its core.

## The last check

Each scenario ran once, on 637e7ea, and only `acme-hour` was [repeated](../decisions/a-door-on-a-full-machine.md#the-same-run-again), after two fixes. The first six had an operator on each of seven virtual machines, 90 to 300 ms apart, with the owners on others.
Their records keep one site in 20 to 200, so forged entries, the roots and wrong revocations were left to the lab's judge, which sees every site.
The last three ran on four cores of one machine, with whole records and the probe.

| Run | Cores for an operator | Changed from the scenario | Good requests | Lost | Lab and checker |
|---|---|---|---|---|---|
| `acme-hour` | 4 | Seed 3, and real clients in the burst | 250,000 | 7,970 | Both fail |
| `hard-day` | 8 | Three batches, `load.stop_after="130s"` | 750,000 | 437,366 | Both fail |
| `worker-faults` | 8, with its workers | `--scale 0.05`, four batches, `load.stop_after="75s"` | 134,400 | 385 | Both fail |
| `traitor` | 6 | `--scale 0.5`. Two honest operators really lost power, one at a time | 875,000 | 0 | Both pass |
| `quorum-lost` | 6 | `--scale 0.5`. One really lost power, and later two, just after a close | 750,000 | 0 | Both pass |
| `revoke` | 6 | `--scale 0.25`, a period of 60 s, 8.4 million live entries | 300,000 | 0 | Both pass |
| `replace-operator` | | `--scale 0.05` | 100,000 | 0 | Both pass |
| `ci/all-at-once` | | | 3,000 | 0 | Both pass |
| `ci/lost-disks` | | | 900 | 0 | Both pass |

No run showed a forgery, a second head, a gap, a wrong byte, a false reason or an unsettled receipt. The only rule that the checker found broken is `P4/good-failed`.
It now counts rejections after a receipt apart, and its samples had none. The three runs that failed are the large ones with stock ACME clients.

**`acme-hour` lost more than [last time](../superseded/measuring-the-entrance.md), and in a worse way.** None was rejected, but 7,303 were refused, 396 clients exited after their acknowledgement, and 271 were still waiting.
The batch was published in 0.89 s, and real certbot, lego, dehydrated and Caddy all got certificates. All 40 refusals in the sample were at the busiest door, and 36 came between about 950 and 1,130 s.
Only 12 owners were lost to a 503; 7,018 timed out before a receipt. That door's machine was 90% busy, and a dump showed 7,902 goroutines waiting for the one lock of `runner.Orders`.
Its metrics take that lock too, and needed 5 to over 12 s. We do not know whether the lock is the cause, or only where the calls pile up. The door peaked at 1,382 MiB.
For about a second, soon after the close, five operators each logged that too few were reachable.

**`hard-day` at full size is far more than operators without workers can do.** They issued 69,000 to 85,000 in a batch, and two batches took 1.7 s or a little more, against a bound of 1.5.
Most owners were cut off, and not told to come back: the busiest door's listener stayed near its 512 MiB with 11,000 connections, and ended 355,817. Of the lost, 51,788 had been acknowledged.
The owners' machines were overloaded too, so the run does not show what the operators alone would lose. 686 good orders failed at a challenge. In the one that was sampled the site had no response up,
probably because the lab gives up putting one up after 5 s.

**`worker-faults` lost mostly orders that expired at a challenge,** 256 of them. Three things are new:

- Three of four workers were still running 20 s after SIGTERM, which is all that the lab allows. A worker may linger for 28 s while it has a connection, and its unit file allows 45. The lab did not start them again.
- One acknowledged good order ended invalid. Its site lied to two operators, and one of the other five was killed before it signed: a [stranded entry](../superseded/stranded-entries.md).
- Eleven clients exited after their acknowledgement, ten of them on a 400. The two examples are `badNonce`, at doors that had no fault. We did not find out why.

Not checked: mirrors and amendments on several machines, 84 million live entries, a real power cut under ACME orders, an outcome kept for days, and a list that real liars have flooded.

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

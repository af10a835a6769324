# An independent checker

The lab's judge imports the product's verifier, so a mistake in a format or a rule could pass in both. `checker/` was
written from the requirements and `docs/` alone. [PROMISES.md](../../checker/PROMISES.md) has its rules and its limits.

The docs were enough: the policy hash, windows, signatures, entries, certificates, tokens and receipts of a real record
all verified at the first attempt. Two facts were missing from `record.md`: that the `run` line is first, and what a
`decide` line holds.

## Choices

| Question | Chosen | Why |
|---|---|---|
| Lines come in no order, from several files | Two passes: requests and windows, then all the rest | Sorting would need a second copy of 11 GB. This keeps one small struct for each site. |
| How strictly to parse an entry | Pick out what varies, encode it again, and demand the same bytes | An added extension or key usage fails without a rule of its own. |
| What to doctor | A real record of 15 requests, with that run's throwaway keys | A made-up record would share the checker's reading of the docs. The keys let a test sign a real fork. |

## The record had a blind spot

In the records of the first nine scenarios, `lost-disks` among them, none of the 12,868 `status` lines was a `tryLater`
or an `unknownRequest`. The lab's client asks a healthy operator after the batch is out. So nothing outside tested that an
operator with an old disk gives no wrong answer before it has caught up.

`checker/probe` now asks every honest operator every 20 ms. `scenarios/ci/forgetful.toml` brings operators back from old
and empty disks while they are cut off, or hear only a liar. In its first run they said `tryLater` 1,976 times, and never
gave an answer that they should not have.

## Results

No promise was broken in the 15 scenarios of `scenarios/ci/` that there were, with the probe or without, nor in
`forgetful.toml`. Nor in a run with one operator dead, one that never signs, a power cut of the other five, and then
three lost disks at one operator in three batches. `overload.toml` needs its own bound on refusals, by `-failed`.

For size, one smoke record was copied 951 times under new site numbers: 1,500,678 requests and 11 GB in five directories.
With `GOMAXPROCS=8`, on a machine whose load average was 20 to 75, one run took 81 s and 433 s of CPU, and peaked at 3.1 GiB.
The copies share their holds and names, so a real record of that size has more Ed25519 signatures to verify and one larger
map. They also share their entries, which the checker duly reported. No real record of that size has been checked.

## Mixed faults

The scenarios in `scenarios/ci/` each have one theme, and most keep the default `lifetime`, which is 1,000 at their
periods. In production it is 3. So scenarios were also drawn at random: timed and triggered faults of every kind, up to two liars,
uneven load, overload, ACME, and often a `lifetime` of 3 or 4. Others were written for one case each. There were
214 runs of 186 scenarios, with 591,071 good requests, on a machine whose load average was 17 to 375.

No run had a forged entry, a second head, a gap or a wrong byte that the system caused. 39 runs failed:

| Runs | Cause | What was done |
|---|---|---|
| 6 | A request with two entries moved from the first's batch to the second's, once the first's outcome list was dropped. Only the probe saw it. | It is `expired` from then on. `ci/second-entry.toml` |
| 4 | An ACME door that was still recovering gave out orders that the others found expired | Fixed |
| 2 | An ACME door whose clock jumped ahead ended good orders, with no reason | Fixed |
| 1 | An ACME door on an old disk denied an order that it had finalized, and that was in the log | Fixed |
| 3 | With three or more resolvers failing, requests were still acknowledged, and then rejected | 357 of 1,120 became 37. The rest is a stated limit. |
| 5 | Each name of an ACME order passed at five operators, but not the same five. It got a receipt, and was rejected. | Fixed: see [acme-seals.md](acme-seals.md). It cost 1 to 6 orders a run |
| 5 | More than two operators were faulty | Nothing is promised |
| 11 | The scenario, the lab's client or the checker was wrong | See below |
| 2 | The data directories were deleted by mistake during the run | Both passed when run again |

A short `lifetime` at a short period is too short for ACME: a silent operator costs an order 32 s, and the order expires first.
The checker forbade an entry in batch t + `lifetime`, which a last chance may have. The probe at first wrote a line only when a
request's state changed, and so missed the moved outcome in the scenario that was written to show it.

## A second reading of three changed tests

**`TestWaitOutlastsTwoLiars`** had one bound of 15 s. It became 45 s when owners began to return at a random time in the
30 s after a close, plus 15 s for a second fetch. That was weaker, since a short draw hides a delay. Each lie is now told
eight times. The table has the failures in 40 runs, with a fault planted in `client/wait.go`.

| Planted | Old bound, with no spread | As changed | Eight times |
|---|---|---|---|
| nothing | 0 | 0 | 0 |
| 10 s of grace for a silent operator, not 3 | 9 | 5 | 22 |
| steps do not shorten at a close | 35 | 21 | 39 |
| returns 20 s late after a close | 40 | 20 | 40 |

**`TestStockClientsWithOneDownAndOneSlow`** gained a broken resolver at a third operator, so no certificate verifies without
the slow one. Its faults are harder and its assertions the same. It no longer claims that a slow operator is named when five
others suffice, which was never promised.

**The simulator's `excuses`** lets a good request be rejected if a liar's copy of it began its two chances, and the batch
that rejected it is before the one by which its receipt was due. That is a real loosening, for a real limit: the request is still
settled in time and with reasons, but it was good. The excuse does not apply to a calm run or to a request made after the faults end.

# Simulating slices

**Problem.** The core that issues in slices had two reviews and no run. The old simulator knows lanes, holds and cuts, and goes with them.
`internal/lab/slicesim` is its successor, and [docs/design/testing.md](../../internal/lab/testing.md#the-simulation) says what it does.

## Choices

| Question | Chosen | The other way |
|---|---|---|
| Who orders a step's effects? | `slicedriver`, for the simulator and for real files alike. It also gathers an endorser's facts, so those rules are simulated | With a driver each, the order of syncs in the product would have no test under power cuts |
| What are the log and its index? | A few numbers: how much of the auditor's ledger each has, and which slices a leap passed over. A backup is a copy of those | The real stores need a tree of directories, and the simulated disk is one. Only the write-ahead log is real |
| How is a slice judged? | By a second statement of the rule, of 130 lines, that reads the whole ledger. The records must be the same, so a lost entry fails as a false one does | Calling `apply` again would find only divergence |
| When is a yes judged? | As it leaves, against the truth and its operator's disk | Judged by the entry, a false yes shows only when three operators give it at once |
| Does a sync take time? | Yes. The loop and its later effects wait for it | The old simulator's took none, and so said nothing of waits |
| How is pruning tested? | Before half of the starts, the log is rewritten without all that it was allowed to drop | No run fills a segment, so the real log would drop nothing |

## The wait

Simulated seconds from an order's finalize to its certificate, on the links of `acme-hour`, with syncs of 5 ms and no time for work. It is 2,000 orders in 200 s, from one seed:
`go test ./internal/lab/slicesim -run - -bench Wait -benchtime 1x`. Near is operators 2 and 3, and far is 6 and 7. The liars endorse at once, sign nothing, and lead as they like.

| Median, p99 | At first | Now | The timing model expected |
|---|---|---|---|
| All well | 1.61, 2.44 | 1.39, 1.97 | 1.5, 2.1 |
| Two dead, near | 1.77, 2.71 | 1.76, 2.71 | 2.2, 3.6 |
| Two dead, far | 1.46, 2.35 | 1.46, 2.32 | the same |
| Two lying, near | 6.29, 8.52 | 1.65, 3.61 | the same |
| Two lying, far | 1.56, 5.03 | 1.50, 3.51 | the same |
| Every sync takes 250 ms | 7.35, 9.25 | 6.68, 8.47 | a median of 4 |

The first column is the core as it was first written. [slice-sealing.md](slice-sealing.md) and [slice-timing.md](slice-timing.md) have what each change gave by itself.
Slow disks are a miss: the loop is always inside a commit, so most steps cost two syncs.

## Bugs that it found

No seed has shown two heads for a number, a false validator, or an entry after a revocation. A seed is given as it was then, since any change makes another run of it.

| What happened | Cause | Fix |
|---|---|---|
| **The log ended** (`--revoke`, 41) | A quorum prevoted a body, and all restarted before a precommit had synced it. Every leader proposed it again, and nobody had it | A leader cites a round only if it has the body and its parcels |
| **A door rejected a request that the log has** (`--revoke`, 5 of 400) | It had leapt over the entry's batch, and took an empty look-up for "no entry" | The index says from which batch it is whole |
| **A request was stranded with five honest operators up** (`--revoke`, 1387) | One had missed the head that came nearest to completing its entry, and was barred from the next entry for ever. The other signers had gone | One that signs the newest head is not missing |
| Two lying doors held a request for over 30 s (`--revoke`, 1122) | Each of their six short entries voided the honest repack, restarted its 3 s timer and doubled its rest. Then it waited 5 s for the liars' replies | Such an entry touches neither timer, and those who left one short get half a tick |
| Two near liars made every first entry short: a median of 6.3 s | A door sealed on the first five yeses | Only the yeses of operators that sign hasten a seal: 1.7 s |
| A lost parcel or reply cost 32 s, or a whole batch (88, 499) | Neither was sent again, and the door waited four times its doubled wait | Both are, every 2 s |
| Good orders waited 30 s for one silent liar (101) | A parcel's wait was that of its most tried request, which was a hopeless one | It is that of the least tried |
| A native request had no second chance (250, 470) | It could not be packed in the last batch of its lifetime, by a rule that only an order's stamp needs | It can |
| A leader crashed (`--revoke`, 349) | It wrote the parcels of a value that it proposed again, and lacked one | It writes those that it has |
| A start took in 129 signed heads, and published them all (48) | It read every signature in the write-ahead log | It reads those after the snapshot |

**Fixed later** (`--revoke`, 1199). An operator that had leapt lacked the requests of older entries. If a revocation named one entry of a request that had two, that operator could not confirm the other,
and said "not yet" for ever. With only a quorum up, or at that operator's door, the revocation expired. Taking the door's word would let a liar revoke any entry. The cure is [the copy](copying-requests-after-a-leap.md).
In the runs below the auditor still excused such a revocation, as a known gap.

**A limit, not a bug.** Three final noes end a native request. If one is a liar's, the liar can still say yes to another door, and the request then has an entry after its rejection.
It takes a site that an honest operator refused. An order ends only by its stamp, and has no such case.

## What it missed

A [review](../reviews/review-of-slices.md) found faults that no seed had. Two were hidden by stores that were kinder than the real ones, and one by an excuse of the auditor.

- The fake log synced every signature, and the real one does not. With that put right, the first six seeds all failed.
- The fake log took a window without the proof of its amendment. It now checks, but no seed is known to reach that fault.
- The auditor let a door give up any request that its index had dropped. It now does so only if that life of the door never had a whole answer.
- The fake index at first kept what a leap passed over. Taking that away is what showed the false rejection above.

So read the real store before writing its fake. A lying door that packs others' requests first was added too. It does not show the fault that it was written for, which has a unit test, but it found seed 1122.

## Planted bugs

`internal/lab/sim/bugs/slicer.txt` has 86, and one run caught them all. The simulation catches 74: all but two within 100 seeds, and those at seeds 235 and 564. Unit tests catch the other 12. At first these were missed:

| Bug | What it took |
|---|---|
| No lock | A check of each prevote against its operator's lock. Waiting for a fork caught nothing in 47 seeds, and this does in the sixth |
| A yes that outlives a revocation; a revocation that spares a new entry | Liars that get yeses for a request just as it is revoked |
| A fourth entry from one door | Fewer lies. Over half of the liars' own endorsements had a false slice or time, so few of their seals counted |
| A vote for a slice of long ago; no limit for a door | Leaders that backdate whenever they can, and that list a whole flood |
| No pruning | Long, busy runs, and a bound of 50 slices beyond the lapse where it was 100 |
| A new key that completes an old entry; a parcel that is not sent again | Unit tests. 150 seeds reached neither |

## Wrong guesses

- The first plans had a leap in one run of a hundred, and a start from a pruned log in one of two hundred. Random faults are too short for either, so both are now planned.
- The auditor first wanted a short entry's answer as the request's lifetime ended. The door waits two batches more, for as long as a late signature could come.
- It also wanted answers from a door that had lost its keys and was waiting for an amendment.

## Runs

| Flags | Seeds | Result |
|---|---|---|
| `--amend --revoke` | 1 to 3,000 | All pass, in 27 minutes of processor time on a busy AMD EPYC |
| `--revoke` | 1 to 1,000 | All pass |
| `--outage --amend --revoke` | 1 to 300 | All pass |
| `--revoke` | 20,001 to 21,500, after the last fix | All pass |

The first row had 115,343 slices, 95,859 entries, 4,884 amendments, 1,392 lost disks, 219 leaps, 42 starts from a pruned log, and the known gap 4 times.
It never had an operator give up a lock for a later quorum, which only `agree`'s own tests reach. Only the last row is a fresh sample:
the last bugs came from going on past seed 1,000 of the second row, and more are likely.

## A change of the random draws moves every catch

Seeds replay exactly, so a planted bug that one run catches, the next does too. But the copy after a leap changed the draws. `slices-restores-every-head` moved from seed 564 to 1785, and
`slices-lock-goes-stale`, first caught at seed 60 of `--outage`, was not caught in five minutes. The second now names a unit test. The first still needs one.

# Are the tests as strict as before the switch?

A fault test may not be changed to make it pass, and one that is replaced must be as strict. This review was done by a model that wrote none of the switch.
It read the `stories-*.md` files against the difference from 0be99203: the scenarios, the lab's judge, both simulators' auditors, the checker, `.ci/run` and the drills that were edited.

311 of 2,015 test functions and 251 of 954 planted bugs were gone or renamed. They were matched to the stories by name, and only the doubtful ones were read.
The new liar and the new upgrade drills were not read.

## Made strict again

| What was weaker | How it showed | Now |
|---|---|---|
| 43 planted bugs were dropped, though their code and tests remain: the archive's, the allowances', the keys' and the peers'. No story listed them | Their text still applied | Restored, and each was caught. One names the test that its story moved to |
| Two planted bugs of the handover went with the old node, and their rules did not | Their tests had been ported | Planted in `slicer`, and caught |
| `TestAStartUndoesHalfADowngrade` was deleted, and its code kept | No story | Restored, with a planted bug |
| `ci/second-entry` made no second entry. Its slow operators took 2 s, which a door now waits | 0 repeated entries | They take 3 s, in a period of 3 s. Five runs of five passed with the checker, with 14 to 17 repeats (27215ef5, four busy cores). No bound demands a repeat |
| A good request that expired after its turn left no trace, if that was excused | See below | The report counts it as `lapsed` |
| The scouts' test wanted a wait of at least 2 s more, where it was 10 | Follows from the design | It wants 2 to 3 s more |

## Still weaker

| What | Judgement |
|---|---|
| A good request may expire after its turn if a scenario has a liar, an outage or `refused` above 0 | **The largest loss.** Before, only `ci/room-and-noes` excused it. It counts as refused only if its owner's patience is over; otherwise the owner makes another. The last condition was added after a failure, and covers just the scenarios that test the line. It cannot be taken back yet: `ci/throttled-host` had 1 in 3,600, and 22 in a run that also missed its bounds, while the host kept 44% of the CPU. The cure is a line that gives no turn which it cannot finish |
| `ci/overload`, `ci/idle-burst` and `ci/hard-day-native` were eased after they failed | Against the rule, for as long as they differ from 0be99203. This review did not change them |
| `P4/entered-twice` | A repeat used to need a later batch and a new validator. Within one batch it now needs neither, up to three for a door, which the design requires. The exception for a new validator came back after a failure whose cause was not confirmed. It is the rule of 7b43e8ed, but it also covers an entry with a standalone form, where its reason does not apply |
| The slices' simulator times an order that began in the storm from its finalize | It excuses a wait of 22 s, which is a known issue. That simulator had no challenges before |
| CI runs 2,500 seeds of slices, where it ran 4,300 | For time. The line's 60 seeds of `--load` have no successor, and no storm rots the write-ahead log |
| `TestWaitingOrders` has 21 s for its last order, where it had 6 | Changed after a failure on busy cores. It times the close, and that is unchanged |
| `TestFloodOfStatusCallsShutsNobodyOut` compares two doors | A flood that slowed every door alike would pass |
| `TestWaitingIsCheap` allows three look-ups for an early poll, where it allowed none | The product makes just three. That is a real cost, which grows with polls and slices |
| The operator's drills order up to three times, and wait three times as long for an answer | They no longer show a request that is lost by expiring |
| The upgrade drills follow twenty requests with no load, and one drill of stuck accounts is gone | The lab cannot speak to earlier releases |
| `TestPaceOutlastsARestInAFullBatch` | The behaviour is gone, with no figure for what that costs |
| No drill kills `lantern request` between its receipt and its certificate | That wait remains with `instant = false`. The client's unit tests resume from a receipt |

## As strict as before

| Change | Why |
|---|---|
| The orders' simulator counts only keys that were packed | It used to note a key after the door's sync. It now notes it before, and packing is what follows the sync |
| The simulator lets a head be signed before its entries are in the log | It then demands the whole decision in the write-ahead log, unpruned and equal to the ledger's |
| `TestCertbotRevokes/names` waits for a close | No bug. Only an order of a later batch was ever a warrant, and the manual says so. An heir in the same batch can revoke by its authorizations while they last, or order again |
| The fixture of `TestEarlierEntriesAreARequestsEntries` | A real list has its first chances last, and the old fixture did not. The assertion gained a clause |
| The longer period in the tests of `origins` | It makes the window outlast the week. Another test has the opposite case |
| `crash-all` and `crash-one` | They still stop at the steps of the closing slice. Only the simulator aims at those of other slices |
| `checker/internal/format`, against 7b43e8ed | Four checks are looser, each as `docs/reference/formats.md` has it. A view may have a bare window, whose signatures a record's rules still refuse. A view of format 3 may have twice the windows. A cosigner ID may change with its key. A certificate may have signatures, which are verified. Receipts went with holds |

## The old known issues

Those of receipts, liars' memory and late answers are passing tests or cannot happen, and so is the departing signer's, whose row was still in the README. Three remain:

- A slice that was locked before an outage is finished on old CAA checks.
- An order with only five passers has no spare.
- A list that an earlier release archived in a flood forgets a lapsed request.

## Dead code

`deadcode` found only public names, which stay. It takes exported methods for live, so a count of uses found six more, now deleted:
`Turns.DoFirst`, `Desk.Rejections`, `wal.Log.ReadPart`, `archive.Reader.Opened`, `Disk.RottenReads` and `Cluster.Removes`.

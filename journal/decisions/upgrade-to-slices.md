# Moving a running consortium to slices

**Problem.** Four releases decide a whole batch at the close, and have given receipts that promise an outcome. The new program has none of their protocol.
Each must upgrade directly, with two liars, and lose nothing. [The manual](../../docs/operators/upgrading.md) has the result.

## Finding slice 0

An operator is *ready*, then *pledges* on five of those, and five pledges begin the slices. `model/pledge.pml` holds in 22,624 states, and breaks without each rule.
`protocol/pledge` has a simulation with liars and crashes. Of 100,000 seeds, 31,863 begin amid the faults, 28,390 once the liars are silent, and 39,253 after going back.
The other 494 stay stuck, all among the seeds in which one that is ready goes back by itself, against the manual.

| Question | Options | Chosen, and why |
|---|---|---|
| How does an empty disk tell a founding from an upgrade? | A flag of `init`; assume a founding; ask | Ask: a founding is the same three steps, for the point before any window. A flag can be wrong, and the core needs four peers before it acts anyway |
| When may an operator sign? | At once; only when five are at the same point | The second. The first was built first. An emptied disk then signs "ready to found" each time, and liars can collect five of those over the years. It also guards against retired keys, and leaves the way back free until five have upgraded |
| What is stored before the mark? | Nothing; the pledge; the five "ready" | The five. With nothing, a crash leaves a marked operator that can prove nothing (`NO_KEEP`). A stored pledge could outlive a crash before the mark, a return to the old release, and a precommit |
| A latecomer | Its own copy of the log; the word of three | Whichever comes first. A log is copied newest first, so the boundary's window can be gigabytes away |
| A window that was decided and not published | Go back; finish it | Finish it: that is 35 lines, since its entries are staged. A batch that is only locked needs the old tally, so there the way is back |
| The old write-ahead log | A new folder for the core; move the old files | Move them, so that `wal` keeps its meaning and its mount. Renaming a folder was tried first: the lab's power cuts know folders only by path, and emptied it in 2 drills of 4. A flag file needs no such rename. See also [the bug](../bugs/upgrades/a-moved-file-keeps-both-names.md) |

A wrong guess: that all may go back and try again at once. Liars keep the five "ready", and can use them on a second try in the same batch, after three have precommitted. So the manual has the old release publish a batch first.

## The stamp of a held request

The design gave it its receipt's batch. But overdue batches close empty before any entry, so a pause over two closes would have rejected every receipt. The old core included them after any outage.

| Option | Fault |
|---|---|
| The receipt's batch | As above. Operators also know a request from different lanes, and would differ on its stamp |
| Let the first batch take entries while overdue | Breaks the rules for a slice's time, for one batch in a log's life |
| No end | An owner gets no rejection, and the index forgets a request after its lifetime |
| The first batch that has any entry | An idle consortium never rejects |
| That, or the first that closed on time | Chosen at first. It follows from the windows, and no slice before it can have the request, so the index is whole for it |

It costs one byte in each parcel's item, and nothing in `apply`. A rejection can come one batch later than the receipt promised, and more after a pause. An outage of two closes just after the first entry still rejected what was not yet packed, so [the review](../bugs/upgrades/an-outage-rejects-held-requests.md) let the stamp move.

Rejections are recorded from the entries' requests, which last 14 days, and not from the door's answer. The door's index lasts a lifetime, so one that was away would have had no answer.

## Who holds, and who packs

A receipt has three honest holders, and a new entry needs five endorsers. So the others must learn of the request: each takes what three peers list.
Taking one peer's word would let a liar switch a new request to the held path at some operators. Taking all that is in one's own lane would give an order that only its door held a path that nobody else endorses.

Every operator packs. With `instant = false` a door makes an entry again if another door's lacks a passer, so by reading the door's rule seven doors could make five entries for a request.
Each therefore takes a request back once it has an entry, and looks again after the close.

At `bcc671eb`, with seven operators and the load on four cores, `7b43e8ed` held 39,800 requests, 35,820 of them good. After the restart the pledges took 0.2 s, and reading the old log 1.5 s.
All 35,820 were acknowledged 34 s after the restart, with one entry each. That is one run. [The review](../reviews/review-of-the-upgrade.md) tried 250,000.

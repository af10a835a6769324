# Review of stored orders, the close that waits, and the sockets

We read these changes as a lying operator, a hostile client or site, a stolen worker, a crash and an operator of the second release would: orders stored as changes, brief asks,
answers that reuse memory, [the close that waits](../superseded/a-close-that-waits.md), the sockets' marks and convoys, thin outcome lists, the doors' rations, parked polls, and sends before the sync.

## Found and fixed

Each is shown by a unit test and a planted bug. None was staged with real processes.

| Fault | Fix | Test |
|---|---|---|
| One lying door could close every other. The marks counted all doors' names together, and a liar keeps to none: silent sites for a quarter more than the sockets stopped all turns | Each door is sure of a fourteenth of each mark, as it is of room | `TestLyingDoorsSilentSitesCloseNoOtherDoor` |
| One lying door could delay every close. A verdict waits for the order's challenges, the close now waits for verdicts, and the door could ask for a hundred silent names in turn | No challenge starts while its order's verdict waits | `TestDoorCannotKeepAVerdictWaiting` |
| Two liars could delay every close by up to eight minutes. They give parcels to one honest operator, spend the ration for what too few hold, and add their holds at the close, one parcel at a time | Only what three have held for a quarter of a period is waited for | `TestAReportWaitsOnlyForHonestOperatorsWhoAreBehind` |

All three came from one assumption: a wait or a limit that had been local became common to all, and the old ways to cause it were not looked at again.

`ci/junk-overload` ran four times on two cores of an overloaded machine. With the doors' parts it issued 87.5% and 98.6% of its best rate, and without them 94.3% and 66.9%. It needs 90%.
So the noise there is larger than any effect of the fix.

## Guards

We removed 46 guards, one at a time. Tests missed 18, and now miss three:

- Two in `order/inquiry.go` keep a concluded inquiry from being asked again. Each covers for the other, but for a door whose own answer ends an inquiry while an older peer is still to be asked.
- One in `archive/sources.go` only spares a question to the peers.

Without the worst of the others, an answer for a name that the order lacks would crash the door, a receipt would be read with another parcel's holds, and a follower would pass on a worker's empty result.

## What held

- A brief ask takes its terms only from the order with that hash, and is vetted as any other. We found no way to a yes for a name that was not passed.
- A change links to an entry of the same order and batch, so pruning takes only orders that are past use. A commit that is repeated writes the same change twice, which is harmless.
- All text in hand-written JSON is escaped or is ours. A parked call keeps its own memory, and an answer is encoded before its buffer serves again.
- A key that a checking worker makes up fails the other operators' check of the proof.
- A liar that says that its disk fails takes out only itself.
- Thin pages follow from the list alone, and keep every line that has an entry.
- What is sent before a sync is a parcel, a fetch, a reminder, a published amendment, or a signature whose decision was synced before.

## What is left

- A liar's silent sites still take the sockets. Other doors' names then wait their turn for one, as before the marks.
- A listener that is behind closes connections that have been silent for five seconds, though that frees none of what it is short of.
- Two operators that give no verdicts, beside one that is slow, delay each close by up to eight minutes. That is by design.

# Timers and syncs in a slice

**Problem.** The close's timeouts ran once an hour, and began when five reports were in. A slice has no reports, and its timeouts run every second, on any disk.

Figures are simulated seconds from finalize to certificate, as median and p99 ([slices.md](slices.md) has the command).

## When a timer starts

The obvious start is the last slice's time plus a tick, by the voter's clock. But a clock that is a second fast would then give up on every leader, and a leader
whose clock is slow would never propose in time. So a voter counts a tick from when it decided the last slice. A leader proposes at whichever of the two comes first,
and dates the slice no earlier than the rule allows. Only a close goes by the clock alone.

The plan had timeouts run while a voter waits for a proposal's time. They do only if a slice is due. With nothing to order, the voter just waits.

## Timeouts of the first rounds

| For the proposal, its data, and the prevotes, in ticks | Two near liars | Two far liars | Syncs of 250 ms | Syncs of 400 ms |
|---|---|---|---|---|
| 1, 1.5, 1.5 | 1.68, 4.64 | 1.49, 3.46 | 6.78, 8.49 | 10.8, 13.6 |
| **0.75, 1, 1** | 1.68, 3.60 | 1.51, 3.51 | 6.78, 8.49 | 10.7, 13.3 |

A tick counts as at least half a second here. The longer ones were a guess at what slow disks need, and bought nothing. Each later round adds as much again.

## Syncs

| | Syncs of 250 ms |
|---|---|
| Every send and task waits for its step's writes, but for look-ups and appends | 7.37, 9.28 |
| **Only what has a new vote or endorsement in it waits, and a signature only for its own decision** | 6.78, 8.49 |
| The timing model, with eight syncs in a row | a median of 4 |

The entries and the decision are synced side by side, where the plan had one after the other: both are repeated harmlessly after a crash.

**The rest is a miss.** The model let each sync start at once. The driver's loop blocks in a commit, and under load it is always in one, for some endorsement. So each message and each
finished task first waits for that commit, and most steps cost two syncs. In a trace of the first row a slice took 2.75 s, which is eleven. The cure is a commit that runs
beside the loop, with an event for its end. It was not built: at 5 ms a sync nothing shows, and `Ready` would lose its one simple rule.

# An operator's stores could take a slice that was never decided

**Found by** the simulator: `--outage`, seed 7101325, broke the rule `one head`. It was not shown on real processes.

**How it showed.** One of four operators lied. Another had the liar's precommit and an honest one, made its own, and so decided. The power went at that write, so its precommit was on no disk and had not left.
After its start it held no lock, and the rest decided another slice.

**Cause.** The slice was given to the log and the index beside that write, to save a sync. That is safe only if the decision rests on precommits that have been synced. A start skips the slices that the stores have, so they would have kept the wrong one.
No signature was at stake: one waits for the decision's record, which comes after the precommit's.

**Fix.** An append waits for the sync if its step has also written a vote or an endorsement. Of the other early effects, the proof of the decision already waited, the tasks need the stores, and a pulse only overstates its sender's slice.

**Tests.** `TestNoStoreTakesASliceBeforeItsLastPrecommitIsSynced`. The simulator also counted a decision whose write failed together with its own last precommit. It now counts that one when a store is given it. With that rule alone the seed still failed, and with the fix it passes.
The rule first forgot that a failed write can take effect, and raised a false alarm at `--amend --revoke` seed 9314615. A decision that a start finds now counts too.

**Cost.** Such a slice reaches the log one sync later. That was not measured.

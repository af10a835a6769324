# One liar made every operator lose a batch's outcomes

**Found by** an independent test with a lying operator, on real processes.

**How it showed.** The liar put a request of batch t in a parcel dated t−2, and kept its entry stranded until its last batch. No operator
archived that batch's list. Its 20 other owners got `expired`, and could not revoke by account.

**Cause.** The write-ahead log was pruned as if a parcel were at most one batch older than its requests. Nothing checks that, so the parcel was gone before the list that named it was copied.

**Fix.** `tally.FirstParcel` says how old a named parcel can be, from what the tally enforces: a cut reaches back one lane, and a lane one batch. The node and the archive
both prune by it. An operator also logs an error when no peer has a list.

**Not taken.** Enforcing a parcel's date changes the tally. A list with a request missing is refused by released peers, and would let a liar leave out the account that may revoke.

**Test.** `TestWriteAheadLogKeepsABackdatedParcelUntilItsLastList`. **Cost:** the write-ahead log keeps one batch more.

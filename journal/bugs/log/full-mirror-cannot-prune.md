# A pruning mirror that filled its disk could never prune again

**Found by** an independent test of mirrors. One came back after 12 batches, filled its disk with them, and pruned none of the 12 that had expired, even after a restart.

**Cause.** Pruning wrote the outline to a new file first. **Fix.** A batch's file begins with its outline, so on a full disk it is renamed and cut short. A follower also prunes as it starts.

**Test.** `TestPruningNeedsNoSpaceAndIsNoDamageToASnapshot`.

**Cost.** On a full disk, a download of an expired batch ends when it is pruned, and a crash between the two steps leaves that one file at its full size.

**Failed at first.** Cutting every time. An independent test of the fix showed that it destroyed a copy made with `cp -al`. A file with a second name is never cut.

**Not taken.** Cutting first: a crash would then look like damage.

# A pruning mirror that filled its disk could never prune again

**Found by** an independent test of mirrors. One came back after 12 batches, filled its disk with them, and pruned none of the 12 that had expired, even after a restart.

**Cause.** Pruning wrote the outline to a new file first. **Fix.** A batch's file begins with its outline, so it is renamed and cut short. A follower also prunes as it starts.

**Test.** `TestPruningNeedsNoSpaceAndIsNoDamageToASnapshot`.

**Cost.** A download of an expired batch ends when it is pruned. A crash between the two steps leaves that one file at its full size.

**Not taken.** Cutting first: a crash would then look like damage.

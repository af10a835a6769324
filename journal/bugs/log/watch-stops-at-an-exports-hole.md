# `watch --follow` stopped at an export's pruned batch, and skipped batches between two holes

**Found by** an independent test of the operator's tools. At the export of a pruning mirror it never reached a live batch. At an archive with two holes it left out the 24 entries between them.

**Cause.** Only a 410 counted as pruned, and static files give 404 or 403. The search for the next batch was binary.

**Fix.** Once its patience is over, an expired batch that is missing counts as pruned. The search tries each batch in turn, for ten minutes, and only then halves.

**Test.** `TestAWatchSearchesAllThatASourceWithHolesHas`. **Cost.** At such an export the live batches wait up to an hour, and each pruned batch takes a few calls.

**Not taken.** Believing a 404 at once: a mirror that is still copying says the same.

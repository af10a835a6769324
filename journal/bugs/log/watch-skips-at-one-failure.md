# After one hole, `watch --follow` skipped batches at a single failed call

**Found by** an independent test of [the fix for holes](watch-stops-at-an-exports-hole.md). Beside an export, half a second of 502s from the archive hid 28 entries.

**Cause.** Patience that was spent on an export's 404 stayed spent, and then excused any failure of any source.

**Fix.** Rounds are counted by how many sources gave no answer, so waiting out a 404 excuses no silence. The counts start again when a batch has been searched.

**Test.** `TestAWatchSkipsNothingForOneFailedCallAfterAHole`.

**Cost.** Beside an export or a source that is down, each stretch of missing batches takes an hour, and the live batches wait.

**What failed.** Only starting again still skips the batch just after a hole. Counting for each batch would let a liar cost an hour at every pruned one.

# The scrub fell behind as the log grew

**Seen.** With 240 MB and a period of 1 s, 20 damaged batches took 63 to 70 periods to find. The manual promises 24.

**Cause.** A pass read at a fixed 4 MiB/s, and the 24 periods were the pause after it.

**Fix.** Passes start 18 periods apart, and each batch has an equal share of the other 6. Past its share it is read with no pause.
Counting 24 from start to start would not do: each pass begins at a random batch, so one can be first in a pass and last in the next.

**Cost.** A third more reading. The rate rises above 4 MiB/s once the log has 90 GB, at the hourly period.

**Test.** `TestEachBatchIsScrubbedWithinTheIntervalAtAnySize`, which fails at the fixed rate.

# A test wrote a file while a watch was looking

**Found by** a run on a busy machine. Six at a time on four cores, `TestWatchFollowsFolders` failed 2 of 49 times.

**Cause.** It sleeps for three hours of made-up time, which ends at the instant of a look. That look could meet the next file half written, and rightly report it.

**Fix.** The test waits for the look to end, as it does at its other steps. It then passed 124 of 124.

**Cost.** None.

# After a restart, a door brought all its certbots back in the same second

**Found by** an independent test of the doors: 1,500 of 1,500, at a door whose pace is 500 a second.

**Cause.** Only finalize counted the orders that wait, and only in memory. After a start everyone had the first turn.

**Fix.** A finalized order gets the next turn when the door first sees it, at its finalize or at a poll, and keeps it for the batch. That also counts orders that have moved from another door. Counting at the start would have had to read every order.

**Tests.** `TestOwnersComeBackAtASteadyPace`.

**Cost.** About 60 bytes for each order that waits.

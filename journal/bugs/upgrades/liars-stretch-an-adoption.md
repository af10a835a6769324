# Two liars stretched an adoption to half an hour, and their lists filled memory

**Found by** a model's [reading](../../reviews/review-of-the-upgrade.md).

**Cause.** A holder was waited for unless one call took over a second. Each ID of each list was a map's entry until every member had answered.

**Fix.** The two slowest holders are left for later once they have cost a second in all, beyond the pace of the third. They are asked after the list, however slow, so a distant honest peer's yes is not lost.
A list goes to a file with no name, and memory has a sorted hash of 8 bytes for each ID.

**Tests.** `TestALiarJustWithinASecondDoesNotSlowAnAdoption` took 8 s before, against its bound of 3. In `TestALiarsLongListTakesLittleMemory`, 300,000 IDs took 28 MiB, against a bound of 4.

**Cost.** A list is on disk while it is read: 96 bytes for each entry of `capacity`, at most. An operator may check a site again before a slow holder's yes has come.

# Two liars swell the outcome lists

**Gone.** The code that had this fault was deleted in [the switch to slices](../../decisions/the-switch.md), and its test with it. The rest is as it was written then.

**Found by** a review, and shown by an independent test with two lying operators, at a tenth of the default `capacity`.

**How it showed.** Each held 100,000 junk requests a batch, and said no to each. A list took 77 MB, and an honest operator 1.2 GiB.

**Cause.** The tally gives a line to whatever any lane holds, and the last `lifetime` + 2 lists were whole in memory.

**What was done.** The junk's parcels [stay on disk](one-lane-takes-gigabytes.md). A published list is abridged (`tally/abridge.go`): memory keeps its lines, and drops each finding with under three verdicts
that the next tally will not read. An owner's answer reads that back from the write-ahead log. A start and a catch-up abridge each page as it comes, and a long list is staged in parts. No format changes.

| `BenchmarkFlood`, one node, six batches | Before | After |
|---|---|---|
| A twentieth of `capacity`: live after a close | 427 MiB | 145 MiB |
| The same, in parcels of one request | 606 MiB | 289 MiB |
| The default `capacity`: live after a close | Not run | 3,026 MiB |
| Its peak, with `GOMEMLIMIT=7GiB` | Not run | 7,971 MiB. Over 8,200 before lists were staged in parts |
| Its peak in parcels of one request | Not run | Over 9,200 MiB, before that too; stopped in the second batch |

The limit is Go's soft one. The benchmark tallies each batch a second time, has no honest load, and shared its cores. On real processes at a tenth of `capacity` the peak fell only from 1,052 to 966 MiB,
where the collector aims at 880.

**Cost.** The status of such a request reads one page, of up to 300 kB. If that page is damaged, the operator says `tryLater` until the archive takes over.

**What is left.** The peak is in the close, when two batches of lanes and the new list are whole. It leaves nothing of 8 GiB for honest work, and tiny parcels or forks pass that.
A lower `capacity` lowers the bound.

**Why no tally can drop the junk.** A receipt has five holders, and a cut five reporters, so they may share only three. If two of those are liars and hide their holds, the cut shows one holder.
The other two honest holders may be late for the next cut too. That request must have an outcome, and the tally reads the same as for junk that one liar holds: one hold, and whatever verdicts the liars like.
So any rule that gives such junk no line leaves some receipt without an outcome.

A review found that argument sound, but narrower than it was first put. The one honest holder is always a reporter of the cut, so a new format could drop what no reporter holds. That gains nothing, since liars can report.
It also holds only for today's lanes. If a receipt took a second round, in which five operators record its five holds, a tally could drop all that lacks them. That changes every receipt, and adds a round trip.

**What could still be done.** The lines must exist, but need not be in memory: the tally and its lanes could work from disk. That is a rewrite of the close, and was not tried.
Limits on what an operator takes unasked [were tried](one-lane-takes-gigabytes.md), and do not help alone. It must fetch whatever chain a cut names, and five honest reports can name five forks of each lane.

They might help with two more changes, once all seven have them. An operator would leave a lane that it knows to be forked out of its report. And it would fetch past its limit only when the close is stuck, or three have voted for the cut.
Neither was built. The first takes back yeses that it has named, on which ACME's acknowledgements rest, and a mistake in the second stops the log.

**Tests.** `TestLiarsDetailsLeaveMemory`, `TestAnAbridgedListLosesNothing`, `TestAnOwnerGetsTheVerdictsThatAreOnlyOnDisk`, `TestALongListIsStagedInParts`, and `lantern-lab sim --flood`.
`TestJunkThatOnlyALiarHoldsTakesNoRoomInAList` and another test were expected to fail.

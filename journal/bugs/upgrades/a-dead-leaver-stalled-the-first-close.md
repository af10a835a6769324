# A dead leaver stalled an upgrade's first close, and restarts prolonged that

**Found by** a model-run test of [the wait for a leaver](a-late-leaver-lost-receipts.md). The window came after 302 s, and after 421 s through rolling restarts. Before that wait it took 13 s.

**Cause.** The five minutes were counted in memory. And any stuck request kept the batch open for any absent leaver, whether or not its yes could help.

**Fix.** The time waited is stored with the held requests every 2 s. The lull is put off only while a held request at the door has a quorum that has not said no, with a leaver in it, and one of that quorum is away.
That also cures a sibling: a request that needed the leaver's yes was lost if the leaver was up and another passer was late.

**Tests.** `TestRestartsDoNotProlongTheWaitForALeaver`, `TestTheFirstBatchsWaitOutlastsARestart`, `TestTheFirstBatchWaitsForNoLeaverWhoseYesIsOfNoUse`, and the second case of `TestTheFirstBatchWaitsForALeaverThatIsLate`. Each failed without its part.
On real operators the rolling restarts now cost 304 s. A dead leaver that had refused the request cost 12 s, where the run was stopped at 45 s before. With a passer 15 s late, a request and an order were rejected, and are now issued.

**Cost.** `wal/held` has a new kind of entry, which earlier releases pass over. A request that a dead leaver could complete still makes the batch wait five minutes, since a dead one looks like a late one. So does one that needs a live leaver and a dead passer.

**Not chosen.** Storing the time of the first quorum: an outage just after it would use the wait up.

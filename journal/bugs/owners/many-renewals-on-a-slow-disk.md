# `TestRenewMany` fails on a slow machine

Open. The test is unchanged.

**Found by** a run on half a core. The test wants 200 sites in one batch of 6 s.

**Cause.** That is a rate, and it depends on the disk. On half a core beside other work, five runs of five on the shared disk failed, and two of two in memory passed. So did one on three cores.
In the failed runs the sites took two to five batches. In one, the run that is to be killed had by then renewed a site, which was rightly not due afterwards. No answer was wrong.

**Not taken.** A longer period, or folders in memory. Either would let a slower client pass.

# One address's status calls held up every ACME finalize

**Found by** an independent test: with a `lifetime` of 180, 200 open calls for 1,000 old IDs each left a finalize unanswered for 45 s, and another address's status for 23 to 33 s.

**Cause.** A turn was 64 IDs, and one old ID that is in no list opens `lifetime` files twice over. Turns went in order of arrival, and the ACME server's own look-ups stood in the same queue.

**Fix.** A turn also ends after 64 files. `source.Turns` lets each source have only as many calls in the queue as there are cores, and the ACME server's look-ups pass that queue. Origins, amendments and the status page shared the old queue, and now go by source too.
A second pool for the ACME server would have been simpler, and would have let look-ups take every core from the loop.

**Tests.** `TestNobodyWaitsForAnotherSourcesBacklog`, `TestAnOrdersLookUpDoesNotWaitForThePublics`. No test in the repository covers the bound on files.

**Cost.** Two more semaphores for each turn.

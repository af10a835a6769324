# Two scenarios fail when their cores are full

Open.

**Found by** CI, and by runs on four cores. Each failed, and then passed with no fix.

## False reasons in `all-at-once-workers`

**How it showed.** After the power cut of all seven, 10 noes of one operator said that good sites had "connected, then timed out".

**Likely cause.** The sites share a process with the load and the relays, and the scenario fills four cores. The sites' log goes by the delay that was planned, at most 0.5 s, and not by the one that happened.
In a second run the sites printed how long each request had lain in its socket, by `TCP_INFO`. Answers left over 2 s after their requests came, where the time-out is 3 s.
That run had no false reason, so the two have not been seen together. An operator that waits 3 s for such a site tells the truth.

**Not taken.** Logging the real delay as grounds for a no. That is right, but it would excuse noes that fail a run today.

In both runs the kill in batch 4 also struck a worker that was still stopping for its restart in batch 3, which the lab calls an unclean stop. They lost 4 and 1 of 3,000 good requests. [That is fixed](the-lab-restarted-both-workers.md).

## `ci/idle-burst`

[It has a file of its own](a-tenth-of-a-core-varied.md).

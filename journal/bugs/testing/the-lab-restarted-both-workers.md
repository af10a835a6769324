# The lab restarted both of an operator's workers at once

**Found by** a run of `all-at-once-workers` on seven cores. Three doors refused connections, and 24 of 3,000 good requests were lost.

**Cause.** A worker that holds calls takes about 6.5 s to stop. The scenario restarts the second worker 3 s after the first, although it says that each operator keeps one.
`ci/worker-faults` leaves 8 s, so it was 1.3 s from the same failure.

**Fix.** An event that strikes workers waits while another restarts a worker of the same operator, as [the manual](../../../docs/operators/workers.md#upgrade-or-dismiss-a-worker) tells people to. No scenario changed.

**Tests.** `TestWorkersAreRestartedOneByOne`. On seven cores `all-at-once-workers` then issued all 3,000, and `ci/worker-faults` passed six runs of six. `orphaned-workers` passed on five.

**Cost.** In `all-at-once-workers`, the second restart and the kill after it come about 3.7 s late.

**Beside the upgrade drill, both still failed.** In `ci/worker-faults` one order of five names expired. It has 16 s at least, and the longest takes 12 to 13 s on free cores.
`all-at-once-workers`, on five cores that other work also used, published up to 30 s late and refused 457.

# A worker that lost its network kept its checks for 30 s

**Found by** a model-run test of workers.

**Cause.** Its canary probed only after a step had failed, which took a whole time-out. A worker that was known to be failing also kept the steps that it had.

**Fix.** A worker with steps under way probes every 5 s. When one is failing and another checker is sound, the core takes its steps back, at no cost in tries.

**Tests.** `TestAFailingWorkersStepsGoToASoundOne`. The sooner probe has no test.

**Cost.** One lookup every 5 s. A step that was taken back runs on at the failing worker, so a site may get one more visit.

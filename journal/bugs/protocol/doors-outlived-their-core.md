# The doors stayed open after the core had stopped

**Found by** reading. A host that has failed waits for its tasks, and the desk of ACME orders outwaits a failing disk. A full disk does both at once.
The last view then stood until the disk was mended, so the operator took native requests that it could not issue, and did not send their owners elsewhere.

**Fix.** The host says that it is recovering as soon as its loop ends.

**Test.** `TestADoorClosesWithItsCoreThoughATaskStillWaits`. Planted as `door-outlives-its-core`.

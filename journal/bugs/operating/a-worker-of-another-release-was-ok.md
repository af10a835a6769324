# A worker that was left on an earlier release checked nothing, and was `ok`

**Found by** a model-run test of upgrades, with workers of `7b43e8ed` and `0c3b93c` that check and serve.

**Cause.** The core gave 404 to their path for checks, and noted nothing. So they looked like workers that only serve.

**Fix.** A worker that has called an unknown path in the last 10 s, and made no link since, is `failing`, with that reason.

**Test.** `TestAWorkerOfAnotherReleaseIsFailingUntilItIsUpgraded` failed.

**Cost.** None is known. It was not measured by itself.

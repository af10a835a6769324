# A worker that could check nothing was shown as `ok`, if it also served

**Found by** a model-run test of workers. Its `public_suffix_list` was missing.

**Cause.** The list was read only when a link began, and the failure passed for a lost link.

**Fix.** The worker reads it at its start, and exits if it cannot.

**Tests.** `TestAWorkerThatCouldCheckNothingDoesNotStart`.

**Cost.** None.

**What is left.** By reading, a file that goes bad later has the same effect at the next new link. The worker logs that, and the core does not see it.

# A worker that could check nothing was shown as `ok`, if it also served

**Found by** a model-run test of workers. Its `public_suffix_list` was missing.

**Cause.** The list was read only when a link began, and the failure passed for a lost link.

**Fix.** The worker reads it at its start, and exits if it cannot. If the file is bad at a later link, it keeps that link and offers no room, so the core calls it `failing` until the file is mended.
To exit then would take every serving worker down at a restart of the core.

**Tests.** `TestAWorkerThatCouldCheckNothingDoesNotStart`, `TestAWorkerIsFailingWhileItCannotReadItsList`.

**Cost.** None.

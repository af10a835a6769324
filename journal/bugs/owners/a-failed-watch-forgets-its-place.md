# A watch that adds a domain and fails forgets its place

**Found by** a model-run test of `watch`. A stranger got a certificate. The next run added a domain, could not read the log, and exited with 2. The run after that came once the batch had left the window, and exited with 0 without listing it.

**Cause.** A new domain rewinds the place to "the oldest live batch", which is saved at once as no number. Since 59c0feb3, a `--from` beyond the log does that too.

**Fix.** The run still starts at the oldest live batch, and saves a number: its old place less a window's length. No live batch is older, whatever the clock says.

**Test.** `TestARunThatAddsADomainAndFailsKeepsAPlace`.

**Cost.** After a run that failed, the next may search some batches that have expired.

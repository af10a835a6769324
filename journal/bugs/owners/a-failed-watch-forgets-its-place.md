# A watch that adds a domain and fails forgets its place

**Found by** a model-run test of `watch`. A stranger got a certificate. The next run added a domain, could not read the log, and exited with 2. The run after that came once the batch had left the window, and exited with 0 without listing it.

**Cause.** A new domain rewinds the place to "the oldest live batch", which is saved at once as no number. Since 59c0feb3, a `--from` beyond the log does that too.

**Not fixed.** No cure was tried. One would keep the old place on disk until the search first moves, or save the oldest live batch as a number.

**Test.** `TestKnownBugARunThatAddsADomainAndFailsForgetsItsPlace`.

**Cost.** Only entries that have expired by the next good run are missed.

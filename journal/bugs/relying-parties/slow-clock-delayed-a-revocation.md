# An updater with a slow clock went on taking a revoked certificate

**Found by** a model-run test of running updaters. It was late by the clock's error, at every close.

**Cause.** It slept until the close by its own clock.

**Fix.** A source's `Date` may bring a round forward, and nothing else. Each source has its own six rounds a batch, at doubling gaps, so a liar can neither spend another's nor cause many calls.

**Tests.** `TestASourcesClockOnlyBringsARoundForward`.

**Cost.** A source with a fast clock costs up to six rounds a batch. Sources that send no `Date` do not help.

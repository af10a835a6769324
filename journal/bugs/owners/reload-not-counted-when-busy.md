# A failing reload raised no alarm in a busy or refused directory

**Found by** a second independent test of the owner's tools. It read this in the code.

**Cause.** `reload-due` counted only once the run's own reload had failed.

**Fix.** `doubtReload` counts it for a site with a command that the run cannot try.

**Test.** `TestAFailingReloadCountsInADirectoryThatIsNotOpened`.

**Cost.** None.

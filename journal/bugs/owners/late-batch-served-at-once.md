# A certificate from a delayed batch was served at once

**Found by** an independent test of the owner's tools. After a day without a quorum, `server.pem` took a certificate whose batch no client could have heard of.

**Cause.** Its age counted from the batch's close, and not from its publication.

**Fix.** If it comes more than a period after that close, its files in `certs/` start with the time, and its age counts from there, in a Go server too.

**Test.** `TestACertificateWaitsUntilClientsCanKnowIt`, and `TestWatchFollowsFolders` in package `mtctls`. `TestInstalledSite` had relied on a certificate that was taken in late being served at once, and waits a day there.

**Cost.** A certificate that is only collected late waits too, since nothing signed says when a batch was published. A file's own time was rejected, since a copy changes it.

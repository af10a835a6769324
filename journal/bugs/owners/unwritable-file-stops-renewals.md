# A file that could not be written or shared stopped a site's renewals

**Found by** an independent test of [an earlier fix](renew-locks-a-server-out.md). In a setgid directory whose group the site's user was not in, `renew` failed and ordered nothing.

**Cause.** Any error in tidying a site ended its visit before the order, and left the last request to be resumed for ever. An error on `server.pem` kept the other files
from being written, and `request` and `install` then skipped their reload. The error itself was needless: files were made in `certs/` or `.switch/`, which were not setgid.

**Fix.** Only settings or certificates that cannot be read stop an order. Each file is tried, the reload runs, and the run then fails. A request ends once `cert.pem`, `key.pem` and the settings have
its result. Until then it neither makes the site due nor is resumed. A file that is to have a setgid directory's group is made in that directory, and renamed into place.

**Tests.** `TestAFileThatCannotBeWrittenStopsNoRenewal`, and `TestASetgidDirectoryGivesItsGroupEveryFile`, which needs root.
`TestAWishIsNotDropped` relied on such a file to stop an order, and now has that order rejected too.

**Cost.** While a file cannot be written, expired certificates stay in `certs/`, so that the alarm can see what a server is left with.

**Not taken.** Replacing `server.pem` with a file that its server cannot read: the next reload would take the site down.

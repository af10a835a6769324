# A renewal by an ordinary user locked the web server out of `server.pem`

**Found by** an independent test of the owner's tools. Root had given the files to the server's group, of which the site's user was no member. The next `server.pem` had mode 600, and the run exited with 0.

**Cause.** A file that could not be given away was kept private, and nothing said so.

**Fix.** If that group can read `server.pem`, the write fails, and says to add the user to the group. The working file stays, and the exit status shows it. A member can now give a file the group alone.

**Second fix.** A test of the first locked out a server that reads `key.pem`, and a Go server, which reads `certs/`. The rule now holds for any file that is replaced.
A run also fails while the group can read an older file in `certs/` and not the newest, and gives it the newest once it can. It exits with 3 once the older has under a day left.

**Tests.** `TestAUserOutsideTheServersGroupDoesNotLockItOut` and `TestAGoServerIsNotLockedOutInSilence`, which need root.

**Cost.** Until the owner acts, that file does not move on. The site is [still renewed](unwritable-file-stops-renewals.md). Files in `certs/` are still written, and private, so that no certificate is lost.

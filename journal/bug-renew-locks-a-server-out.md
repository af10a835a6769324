# A renewal by an ordinary user locked the web server out of `server.pem`

**Found by** an independent test of the owner's tools. Root had given the files to the server's group, of which the site's user was no member. The next `server.pem` had mode 600, and the run exited with 0.

**Cause.** A file that could not be given away was kept private, and nothing said so.

**Fix.** If that group can read `server.pem`, the write fails, and says to add the user to the group. The working file stays, and the exit status shows it. A member can now give a file the group alone.

**Test.** `TestAUserOutsideTheServersGroupDoesNotLockItOut`, which needs root.

**Cost.** Until the owner acts, `server.pem` does not move on. Files in `certs/` are still written, and private, so that no certificate is lost.

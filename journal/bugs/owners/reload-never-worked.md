# A reload that had never worked raised no alarm

**Found by** a second independent test of the owner's tools. The server's first certificate expired, and `renew` never exited with 3.

**Cause.** `reload-due` was written before there was a `server.pem`, and stayed empty.

**Fix.** An empty note is given the served certificate at the next change of a file.

**Test.** `TestAReloadThatNeverWorkedBecomesUrgent`.

**Cost.** None.

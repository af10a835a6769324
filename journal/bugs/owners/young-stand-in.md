# With the newest certificate revoked, server.pem went to one that clients could not check

**Found by** an independent test of the owner's tools. A site with three certificates left the oldest, which worked, for one that was hours old.

**Cause.** The first stand-in was taken, whatever its age.

**Fix.** `toServe` chooses among all that are usable by one rule.

**Test.** `TestACertificateWaitsUntilClientsCanKnowIt`.

**Cost.** None.

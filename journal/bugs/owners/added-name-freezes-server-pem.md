# An added name that failed its check kept `server.pem` on an old certificate

**Found by** a second independent test of the owner's tools. Days after a change of key, the old key was still served.

**Cause.** Only a certificate with every name could succeed the served one.

**Fix.** Until one with every name is a day old, one with all the names that are served will do.

**Test.** `TestServerFileMovesOnWhileAnAddedNameFails`.

**Cost.** None.

# A name that was added again, and failed, kept `server.pem` from moving on

**Found by** an independent reading of the fixes to the owner's tools.

**Cause.** An older certificate that had the name counted as a choice, though `server.pem` never goes back to it. So the newer one without the name was passed over.

**Fix.** Only certificates newer than the served one count.

**Test.** `TestServerFileMovesOnWhileANameFailsOnItsReturn`.

**Cost.** None.

# A file that a renewal had just moved was reported as a fault

**Found by** `TestAGoServerLeavesACertificateBeforeItsPlannedRevocation`, which failed once.

**Cause.** `renew` set a certificate aside between `Watch`'s listing and its reading. The next look mended it, but a server logged a false fault.

**Fix.** A folder whose file has gone is listed again.

**Test.** `TestAFileThatMovesAfterItsListingIsNoFault`.

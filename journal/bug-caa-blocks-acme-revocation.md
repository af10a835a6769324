# Through ACME, an owner whose CAA forbids this CA cannot revoke by control of the names

**Found by** an independent test of the log.

**Cause.** CAA ends an attempt before the challenge is read, so the authorization is invalid and shows no control.

**Fix.** None. A failure by CAA must never authorize, so a cure needs a new kind of result between operators. The 403 and the manual name `lantern revoke`, which does not look at CAA.

**Tests.** `TestKnownBugCAAKeepsANamesOwnerFromRevoking` is expected to fail.

**Cost.** None.

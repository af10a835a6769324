# Through ACME, an owner whose CAA forbids this CA cannot revoke by control of the names

**Found by** an independent test of the log.

**Cause.** CAA ends an attempt before the challenge is read, so the authorization is invalid and shows no control.

**Fix.** None: the 403 is true, and a cure is a new feature. A failure by CAA must never authorize, so a cure needs a new kind of result between operators. The 403 and the manual name `lantern revoke`, which does not look at CAA.

| Cure, worked out and not built | Why not |
|---|---|
| Pass the challenge, and leave CAA to the verdict | An operator that goes back a release takes the stored pass for a yes, with no CAA check |
| Visit the site after a CAA failure, and note the control beside it | It could work: the door already waits for every prompt operator after three failures, and a stored failure has room for the note. But every name that CAA forbids would then take a socket, for 30 s if it is silent. And an `invalid` authorization would give a right that RFC 8555, section 7.6, gives only to valid ones |

**Tests.** `TestKnownBugCAAKeepsANamesOwnerFromRevoking` is expected to fail.

**Cost.** None.

# Through ACME, an owner whose CAA forbids this CA cannot revoke by control of the names

**Found by** an independent test of the log.

**Cause.** CAA ends an attempt before the challenge is read, so the authorization is invalid and shows no control.

**Fix.** None. A failure by CAA must never authorize, so a cure needs a new kind of result between operators. The 403 and the manual name `lantern revoke`, which does not look at CAA.

| Cure, worked out and not built | Why not |
|---|---|
| Pass the challenge, and leave CAA to the verdict | An operator that goes back a release takes the stored pass for a yes, with no CAA check |
| Visit the site after a CAA failure, and note the control beside it | Three failures end the challenge, and the client takes its response down before five have seen it. To wait for five would slow every order that CAA forbids |

**Tests.** `TestKnownBugCAAKeepsANamesOwnerFromRevoking` is expected to fail.

**Cost.** None.

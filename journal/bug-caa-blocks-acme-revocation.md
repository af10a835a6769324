# Through ACME, an owner whose CAA forbids this CA cannot revoke by control of the names

**Found by** an independent test of the log.

**Cause.** CAA ends an attempt before the challenge is read, so the authorization is invalid and shows no control.

**Fix.** None: the 403 is true. It and the manual name `lantern revoke`, which does not look at CAA.

| Cure | Why not |
|---|---|
| Pass the challenge, and leave CAA to the verdict | An operator that goes back a release takes the stored pass for a yes, with no CAA check |
| Visit the site once after a CAA failure, for 5 s, and note the control beside the no | Built in ddd8ca75, and undone. It worked on real processes, and an independent test found no way to issue against CAA. But an `invalid` authorization cannot be deactivated, so an account that had given one up could still revoke, even a later certificate. A later order could also hide the one that showed control, and every forbidden name took a visit from all seven |

**Tests.** `TestKnownBugCAAKeepsANamesOwnerFromRevoking` is expected to fail.

**Cost.** None.

# A listed key revoked the owner's new certificates by its DNS record

**Found by** a model-run test of suspected faults. A stolen account key was listed, and its `dns-persist-01` record stayed. Its native revocation of a new account's certificate got seven yeses.

**Cause.** A listed key may revoke by a challenge, since a challenge shows fresh control. A persistent record shows none.

**Fix.** The check of a revocation refuses that method from a listed key, and waits while a list is missing. Each endorser looks again, since a pass is kept for ten minutes.

**Tests.** `TestAListedKeyRevokesOnlyItsOwnOrByFreshControl`, `TestWhatAYesNeeds`.

**Cost.** None.

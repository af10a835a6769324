# A valid authorization could not revoke, if the door's own check had failed

**Found by** an independent test of ACME. Six operators passed the challenge, the door did not, and it answered 403.

**Cause.** The door took its own verdict for the outcome.

**Fix.** When it has found authorizations that five have passed, it submits the revocation and [waits for their verdicts](acme-revocation-dropped.md).

**Tests.** `TestRevocationSucceedsOnlyWithFiveYeses`.

**Cost.** None.

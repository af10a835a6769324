# An upgrade dropped an acknowledged revocation whose account had since changed keys or closed

**Found by** a model-run test of upgrades. Three certificates still verified four closes after their revocations had been confirmed.

**Cause.** The endorser replaced the held desk's verdict on the account with today's. That no is final, so every operator renounced the request.

**Fix.** An operator's own stored yes, or five known yeses, settle the account. The endorser and a second check of the site look at today's account only otherwise. See [yesterdays-verdict](../../decisions/yesterdays-verdict.md).

**Tests.** `TestOnlyItsOwnYesOrAQuorumsSettlesTheAccount`.

**Cost.** None.

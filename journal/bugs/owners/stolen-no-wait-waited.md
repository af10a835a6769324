# `stolen --no-wait` waited for the close

**Found by** a model-run test of the fixes to the owner's tools. Its list of what was left came an hour late too.

**Cause.** [The wait after a revocation](no-wait-after-an-expiry.md) applied to every command.

**Fix.** Only `renew` has it. `stolen` has its own, and a loop over `request` or `install` would lose a period for each revoked site.

**Tests.** `TestOnlyRenewWaitsForACompactFormThatASiteHasLost`.

**Cost.** After those, browsers wait for the next `renew`.

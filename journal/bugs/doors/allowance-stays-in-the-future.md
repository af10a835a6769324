# After its clock had been ahead, a door never renewed its allowances

**Found by** an independent test of storage and clocks. A clock that was a day ahead for one second had 55 of 80 requests refused afterwards.

**Cause.** An allowance began afresh only in a later batch than its own.

**Fix.** It does in any other batch, and drops reserves that are dated ahead.

**Tests.** `TestAllowancesAreRenewedAfterAClockThatWasAhead`.

**Cost.** A clock that steps back over a close renews the allowances once more.

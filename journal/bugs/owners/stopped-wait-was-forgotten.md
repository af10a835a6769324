# A `renew` that was stopped in its wait left the next with none

**Found by** a model-run test of the fixes to the owner's tools. Both exited with 0, and browsers stayed out.

**Cause.** Only the run that replaced the compact form knew that there had been one.

**Fix.** The file `compact-due` says so, until there is one again.

**Tests.** `TestOnlyRenewWaitsForACompactFormThatASiteHasLost`.

**Cost.** One more file. A stopped run still exits with 0.

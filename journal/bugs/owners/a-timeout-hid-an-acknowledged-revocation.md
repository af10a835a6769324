# A time-out made an acknowledged revocation look failed

**Seen.** `revoke --timeout 8s` said "Acknowledged", then "context deadline exceeded", and exited with 1, as for a revocation that had failed.

**Fix.** The client returns an `UncheckedError`: the revocation stands, takes effect at a stated close, and its list has not been checked. `revoke`, `revoke --compromised DIR`, `revoke submit` and `stolen` exit with 3 for it, unless something else has failed. Every command with `--timeout` names that flag as the cause.

Exit status 0 was the other choice. The manual promises that 0 means a signed list, and an earlier bug was that it came sooner.

**Test.** `TestATimeoutSaysHowFarTheCommandCame`, on real processes.

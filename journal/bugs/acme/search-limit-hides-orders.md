# After a lost disk, one address could fetch only 1,000 of its orders

**Found by** an independent test of ACME.

**Cause.** Every search of the peers counted against the source.

**Fix.** One that finds its order or account is refunded.

**Tests.** `TestOrdersThatAreFoundUseUpNoSearches`.

**Cost.** None.

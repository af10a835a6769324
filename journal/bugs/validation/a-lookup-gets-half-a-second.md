# Beside an AAAA record, the A lookup got half a second

**Found by** an independent test of validation. A stray `fe80::` address and an A answer of 0.9 s gave "no answer in time" at all four attempts, with no visit.

**Cause.** Any record of one family cut the wait for the other. **Fix.** Only an address that may be dialed does. On a retry the other family gets half of the time left.

**Test.** `TestASlowALookupBesideAnAAAARecord`. **Cost.** A retry of a name whose AAAA lookup hangs takes up to 15 s longer.

**Not taken.** The whole time on a retry: after a redirect, that would leave none for the visit.

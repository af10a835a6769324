# One stall made `Selector.Watch` stop looking for a hundred times as long

**Found by** an independent test of the server library: after a stall of 2 s, a new site was not served for 200 s.

**Cause.** The pause was 100 times the last look, with no bound. **Fix.** It is at most 30 s.

**Test.** `TestOneStalledLookDoesNotBlindAWatch`. **Cost.** Over 1% of a core where a look takes more than 0.3 s. Nothing else was tried.

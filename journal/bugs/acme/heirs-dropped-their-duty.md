# A dead door's acknowledged orders got no certificate

**Found by** a model-run test of ACME orders under faults, in three ways. The door died before it signed, and the others restarted: 19 of 19 orders hung. The fifth passer was away for 90 s: every heir had given up. With `instant = false` no heir acted at all. Reviews had found two more: an heir believed the final no of an operator that had yet to append the entry, and a hopeless order got an entry each time that it shared a parcel with one that gained.

**Cause.** The duty was a one-time event in memory: taken from a slice's parcels, only under `instant`, and good for twelve tries.

**Fix.** An endorser stores the request before its yes, and owes the certificate until the order ends. Each try starts with no noes. Repeats share a parcel only if they lack the same signers, whose yeses are left out if they would make another short entry. See [the decision](../../decisions/who-owes-an-order-its-certificate.md).

**Tests.** `TestHeirsOutlastARestart`, `TestHeirsTryEverMoreRarelyAndAtOnceWhenAPeerReturns`, `TestWithoutInstantHeirsMendWhatTheCloseShowsToBeShort`, `TestAHopelessRequestGetsNoEntryFromTheParcelOfOneThatGains`, `TestAnEndorserKeepsTheRequestAcrossARestartAndDoesNotSubmitIt`, and the simulator's rule `entered`. The second replaces a test that demanded that heirs give up.

**Cost.** Each endorser writes each order whole twice more, once with its request. It needs no further sync.

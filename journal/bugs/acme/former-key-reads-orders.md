# A former key still read its orders, under a made-up `kid`

**Found by** an independent test of ACME.

**Cause.** An order's own key may poll while the account cannot be had. That was judged by the account that the caller named.

**Fix.** It is judged by the account of the order's key.

**Tests.** `TestFormerKeyReadsNoOrderUnderAMadeUpAccount`.

**Cost.** None.

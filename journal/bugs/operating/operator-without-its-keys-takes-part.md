# An operator without its new keys was counted as taking part

**Found by** an independent test of the status page. A rotation came into force before its operator had `next_keys`. The page said that two more could be lost, and issuance stopped when they were.

**Cause.** Health listed the missing keys only as a problem, which does not take an operator out of the count.

**Fix.** From the first batch under those keys, its health says that its `signing key` is failing.

**Tests.** `TestAnOperatorWithoutItsKeysInForceIsFailing`.

**Cost.** None.

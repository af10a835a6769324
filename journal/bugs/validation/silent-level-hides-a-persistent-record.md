# One silent lookup hid the parent's good `dns-persist-01` record

**Found by** a model-run test of validation. `www` was delegated to balancers that ignore TXT.

**Cause.** The levels were asked in turn under one deadline, so the parent's question was never sent.

**Fix.** Four levels are asked at once, from the top, and the first good record passes. `ancestorDomain` is still not read: every ancestor that it could name is asked.

**Tests.** `TestASilentLevelHidesNoOthersRecord`.

**Cost.** A name with a record of its own now also costs a query for each level above it, up to its registered domain.

# A door that had left held new owners

**Found by** model-run tests of `ci/all-at-once` on four cores or fewer, which lost 9, 10 and 18 owners at `newAccount`.

**Cause.** They had moved to the operator that was evicted. It held each call for 20 s, as if it might recover. Caddy tries three times, which used up its owner's minute.

**Fix.** A door that has left refuses a new account or order at once, and says why. The scenario then passed on five cores, in one run.

**Test.** `TestDoorThatHasLeftHoldsNoNewOwner`.

**Cost.** A client cannot look up its account there either.

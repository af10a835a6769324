# A window with the largest number hung its reader

**Found by** reading the loops over a window's batches. A window of format 1 or 2 could have the number 2^64 − 1, and `Verifier.Update` then never left `MissingLists`, with its lock held.
It takes five keys to sign one, but for a reader that has missed amendments they may be retired ones. In format 3 the slice's time already bounded the batch.

**Fix.** A window's number is below 2^48. That also keeps the time of its close, and every sum such as n + 2, from wrapping round.

**Test.** `TestAWindowsNumberIsBounded`.

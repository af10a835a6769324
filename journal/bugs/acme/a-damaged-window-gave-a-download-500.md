# A damaged window gave a valid order's download 500

**Found by** a model-run test that flipped a bit of `log/windows/N` at a running door. Two seconds later the same call got 200, but a stock client exits at the 500.

**Cause.** The standalone form is made from the stored window and entries. The store said "not yet" while it fetched them again, and the door took that for its own failure.

**Fix.** The call is held, as for a certificate that has yet to come.

**Test.** `TestADownloadWaitsWhileDamageIsFetchedAgain` failed.

**Cost.** Such a call waits for the fetch, and does not fail at once.

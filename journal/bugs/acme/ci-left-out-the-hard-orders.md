# CI left out long orders, and orders at their last call

**Found by** a review of how the tests had changed. No ACME scenario in CI had an order of over 10 names, and those with liars or crashes gave orders twice the default `lifetime`.
The one fault that had been found at an order's last call could not show there.

**Cause.** With a period of 6 s and the default `lifetime`, an order has 6 to 12 s, and dehydrated takes 6 s for six names. So a bound of no loss fails on a sound CA.
With that `lifetime`, `ci/bare-quorum` lost 3 of 2,400 to expiry, `ci/all-at-once` 30 of 3,000 and `ci/worker-faults` 2 of 900, in one run each. None had a receipt.

**Fix.** `ci/last-call` is `ci/bare-quorum` with the default `lifetime`. It allows one good request in a hundred to fail before its receipt, and none after, which is how the fault at the last call showed. On four idle cores, 4 of 2,400 expire.
The scenarios with a longer `lifetime` keep their bound of no loss. `ci/long-orders` has orders of 30 and 100 names, with one operator dead and one slow.
`ci/hard-day` bounds `signature` and `turned_away`. It stays at half the size of its native twin, which `ci/long-orders` has.

**Cost.** About six more minutes of scenarios, of which CI runs seven at a time.

# An order was `invalid` at one operator, and then `valid`

**Found by** a model-run check of the promises, on `ci/stale-door`.

**Cause.** A door lost its disk after one endorser had its stamp, and packed the order again with a later one. That endorser ended the order by its own.

**Fix.** An order ends by its stamp only if three peers have the same, so that no quorum is left for another. Once it has expired, its door's word is enough. Otherwise it ends with its `lifetime`, as the log shows.
A lying door can still give that word falsely for its own orders. Without it, every order that few had endorsed would be `invalid` at its door and `processing` elsewhere for a period.

**Test.** `TestAnOrderWithTwoStampsIsNotInvalidAndThenValid`.

**Cost.** One question to the peers for each such order that is polled. If too few have its stamp, it fails later: by one period at the default lifetime.

**With a second key.** The endorser that is bound to the first must read the order from the log. `TestAnOrderWithTwoKeysHasOneEnd` fails if it trusts its store.

# An order was `invalid` at one operator, and then `valid`

**Found by** a model-run check of the promises, on `ci/stale-door`.

**Cause.** A door lost its disk after one endorser had its stamp, and packed the order again with a later one. That endorser ended the order by its own.

**Fix.** An order ends by its stamp only if three peers have the same, so that no quorum is left for another. Otherwise it ends with its `lifetime`, as the log shows, or at its own door once it has expired.

**Test.** `TestAnOrderWithTwoStampsIsNotInvalidAndThenValid`.

**Cost.** One question to the peers for each such order that is polled. If too few have its stamp, it fails later: by one period at the default lifetime.

**With a second key.** The endorser that is bound to the first must read the order from the log. `TestAnOrderWithTwoKeysHasOneEnd` fails if it trusts its store.

## A lying door

**Found by** a model's reading, and staged with a door that has two disks. The first fix took the door's word for the stamp of an expired order. It also counted the door among the three peers, so with a second liar only two honest operators had that stamp.
Either way an honest operator said `invalid`, and then `valid`.

**Fix.** The door's word counts for nothing at the others.

**Tests.** `TestALyingDoorCannotHaveItsOrderCalledInvalidAndThenValid`, `TestAnOrderEndsByItsStampOnlyIfThreePeersBesideItsDoorHaveThat`.

**Cost.** An order with no entry, which under four others endorsed, is `invalid` at its door and still `processing` elsewhere: for one period at the default lifetime. It was never acknowledged.

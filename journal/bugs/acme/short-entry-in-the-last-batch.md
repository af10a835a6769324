# With `instant = false`, an order finalized just before a close was lost if one validator stopped

**Found by** a model-run test of leads from reading. Three of three orders had their first entry in the batch after their stamp, with five validators, and no certificate three closes later.

**Cause.** Only the close shows that an entry is short, and no later batch may take the order.

**Fix.** In that batch an entry counts as short once under five of its validators are up, and its door or an heir enters it again before the close. Letting later batches take it would change `apply`, so that operators of two releases diverged.

A validator can also stop in the last seconds, or stay up and not sign. So from the middle of that batch, the door enters the order again if passers are up that its entry lacks. It tries three times.
At first that could use up the door's three entries, as a model-run test of the fix found. It now leaves the last.
An order that only five passed still needs all five.
At first an heir sought no spares, since it does not know who passed. It now tries whoever is up, three times: `TestAnHeirSeeksSpareValidators`, which failed before. An order in that batch whose site failed at one operator costs each heir three parcels: `TestAnHeirStopsSeekingASpareThatNeverEndorses`, which counts five without the bound.

**Tests.** `TestWithoutInstantAnOrderInItsLastBatchIsMendedBeforeTheClose`, `TestAnOrderOutlastsAValidatorThatStopsAtItsLastClose`, `TestSparesLeaveADoorItsLastEntry`.

**Cost.** A validator that only restarts, or a passer that was late, may cause a second entry that was not needed.

# After an upgrade from `5c28eba`, an old issued order said `processing`

**Found by** a model-run test of upgrades.

**Cause.** That release had dropped the outcome, and any missing status passed for "too early to say".

**Fix.** An order from before the upgrade whose outcome has expired is 404, as it was under that release. It is not `invalid`, since its certificate verifies.

**Tests.** `TestAnOrderWhoseOutcomeAnEarlierReleaseDroppedHasEnded`.

**Cost.** A poll of such an order looks it up twice.

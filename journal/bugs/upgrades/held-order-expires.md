# A held order became 404 while two operators were late, and was then issued to nobody

**Found by** a model-run test of upgrades.

**Cause.** Orders ended by their batch alone, and the upgrade went on holding the request.

**Fix.** An order does not expire while the upgrade keeps its request. The store spares the batches from before the upgrade for that long.

**Tests.** `TestAnOrderLastsAsLongAsAnUpgradeHoldsIt`, `TestPruneSparesWhatAnUpgradeMayHold`.

**Cost.** The orders of about eight batches stay on disk for 14 days after an upgrade to slices.

# A table's twin was never synced or remade

**Found by** a model-run test of disk faults, as a lead. A table whose twin was cut or missing stayed so, and its own loss then lost its keys. A kill in a mending left a `new-*` file for good.

**Cause.** A twin was written only with its file, and never synced.

**Fix.** A table's twin is synced with it. An opening remakes those that are missing or short, also for the tables of `3e43c57d`, and removes `new-*`.

**Test.** `TestAnOpeningRemakesATablesTwin` and `TestATablesTwinIsSynced` failed.

**Cost.** One more sync for a table, and one copy of the tables at the first start after an upgrade. Not benchmarked.

**Left.** A twin of the right length with wrong bytes is not found until it is needed.

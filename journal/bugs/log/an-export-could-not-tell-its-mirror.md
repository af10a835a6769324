# Damage that an export met waited a day for the mirror

**Found by** a model, as the limit of [an earlier fix](damaged-batch-stops-export.md). Every export failed meanwhile, if it lacked that batch too.

**Cause.** A snapshot had no way to tell the mirror.

**Fix.** The export leaves an empty file in `incoming/`, and the mirror checks that batch within a minute.

**Tests.** `TestDamageThatStopsAnExportIsMendedWithoutTheRoutineCheck`.

**Cost.** None. An export that may not write in the mirror's directory still waits for the routine check.

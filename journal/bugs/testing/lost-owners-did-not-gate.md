# CI passed however many good owners were refused

**Found by** a model-run audit of changed tests.

**Cause.** `issued`, `ack_from_due`, `returning_p99` and `new_p99` had been made bounds on speed, which are only reported. In six scenarios the first was the only limit on refused good owners.

**Fix.** They gate again, with their old numbers.

**Tests.** `TestEachBoundIsEnforced`.

**Cost.** A machine that is short of CPU can fail them.

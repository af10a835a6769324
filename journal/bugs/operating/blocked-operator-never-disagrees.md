# An operator whose packets sites dropped showed `DISAGREES` 0.0%

**Found by** a model-run test of the operator's tools. A third of the sites never answered one operator. `lantern status` said "Healthy", and no alert fired.

**Cause.** A silent site gives no verdict before the seal, and "not yet" never counted, so that [downtime would not](../protocol/downtime-counts-as-disagreement.md).

**Fix.** It counts for a native request that an operator which is up has not passed. A door repeats those questions, so one that was down has not missed them.

**Tests.** `TestAnOperatorThatCannotReachASiteDisagrees`.

**Cost.** An operator whose checks take two seconds longer than the fifth's also disagrees, as the runbook says.

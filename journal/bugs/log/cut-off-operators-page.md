# The page of an operator that was cut off denied a certificate, and vouched for a revoked one

**Found by** a model-run test of the runbooks, within one batch.

**Cause.** It compared only counts of windows.

**Fix.** A look-up passes [the gate](../../decisions/one-gate-for-answers.md), or says that the operator is behind. In an outage it answers if three operators report, and none has a later slice.

**Tests.** `TestAnOperatorThatIsCutOffDeniesNothingAndVouchesForNothing`.

**Cost.** A round of pulses for each look-up, and 3 s in an outage.

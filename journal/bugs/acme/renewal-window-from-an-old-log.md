# A door on an empty disk told every client to renew at once

**Found by** a model-run test of ACME orders. 96 of 508 answers had a window that ended before the certificate was issued.

**Cause.** An index beyond the door's own log was taken to be in its open batch, which was batch 0.

**Fix.** Renewal information passes [the gate](../../decisions/one-gate-for-answers.md) before it reads. So does the refusal of an order's `replaces`. The tests by the clock are gone.

**Tests.** `TestRenewalIsPutOffOnlyByADoorThatHasEveryRevocation`, `TestRenewalInformation`.

**Cost.** Each call waits for a round of pulses. With no quorum it gets 503.

# A door that was cut off said `pending` of a request that had its certificate

**Found by** a model-run test under faults. It still said so 30 s after another door had given the certificate.

**Cause.** Only `rejected` and unknown waited for the barrier.

**Fix.** Every `pending` of a status call passes [the gate](../../decisions/one-gate-for-answers.md): a door's, a held request's, and that of a slice which is being signed. So do `/v1/origins`, and the refusals of revocations and amendments.

**Tests.** `TestARequestIsPendingOnlyAfterTheBarrier`, `TestEveryRouteProvesItselfOrPassesTheGate`.

**Cost.** A round of pulses for each such call, and `tryLater` with no quorum.

# A door that had just fallen behind called an issued request pending

**Found by** a model's check of a record under faults. For 12 s after its disk hung, a door said `pending` to the submission of a request that another door had issued.

**Cause.** Status calls passed the gate, and submissions did not. A door closes only after a step of 10 s.

**Fix.** A submission's `pending` passes the gate. One pass serves every call that began before it, so a busy door seldom waits.

**Test.** `TestADoorThatHasJustFallenBehindCallsNoIssuedRequestPending` failed. `TestOneBarrierServesAllCallsThatBeganBeforeIt` holds the sharing.

**Cost.** Such an answer can take a round of pulses more, and is `tryLater` after 3 s with no quorum. Not benchmarked.

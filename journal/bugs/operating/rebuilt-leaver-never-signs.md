# A leaver that lost its disk never signed its last window

**Found by** a model-run test of the runbooks. It followed "Lost disk" after the handover, and copied the log. `amend retired` kept failing, and a request that it had been the fifth to validate got no certificate.

**Cause.** Missed windows were signed only beside an open core. On an empty disk the core waits for peers to say where slices begin, and they refuse a leaver.

**Fix.** The signing runs from the start. A leaver does without its core only if its write-ahead log is empty, so it still never signs against a decision that it has.

**Tests.** `TestALeaverSignsWithoutItsCoreOnlyIfItHasNoDecisions`.

**Cost.** None.

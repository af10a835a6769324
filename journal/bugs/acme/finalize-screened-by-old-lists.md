# Just after a cut, finalize bound an order to a key that had been listed

**Found by** a model-run test of the gate. The call got 503 in place of `badCSR`, and a fresh key then got 403. No certificate was given.

**Cause.** Finalize waited only for the accounts, which are back before the log.

**Fix.** At a door that is closed, or has no lease, it passes [the gate](../../decisions/one-gate-for-answers.md) before it reads the CSR. A call that arrives after the lease is back, and before the last few slices are, can still bind the order.

**Tests.** `TestADoorThatWasCutOffScreensAFinalizeOnlyOnceItHasCaughtUp`.

**Cost.** A door that cannot catch up within the call answers 503, and the order stays ready.

**Since.** Now that [accounts come from the log](../../decisions/accounts-from-the-log.md), the lease covers the lists too. They can be 2 s old at most.

# A door that was fetching the log gave accounts listed keys

**Found by** a model-run test of ACME orders. In the two seconds after a start on an empty disk, a key change to a listed key got 200, and a new account with one got 201.

**Cause.** `ScreenKey` said yes when it could not tell. The accounts recover sooner than the log, and no peer looks at such a key.

**Fix.** Both calls pass [the gate](../../decisions/one-gate-for-answers.md) first, and are held meanwhile. `ScreenKey` says "not yet" without the open batch or any list.

**Tests.** `TestADoorThatIsBehindGivesNoAccountAKey`, `TestNoKeyIsCalledSoundWithoutTheOpenBatch`. Two tests of doors that catch up had registered a new key there, which is this bug. They now register beforehand, and `TestANewOwnerIsHeldWhileTheDoorCatchesUp` has the new owner.

**Cost.** A new account or key waits for one round of pulses. A door that needs over 20 s to catch up answers them with 503, at which a stock client exits. It used to serve those owners.

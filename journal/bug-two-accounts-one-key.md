# Two accounts could change to the same key

**Found by** an independent test of ACME. Both got 200, and the deactivation of one closed the other. The new key's thumbprint also worked as a second account.

**Cause.** The question about the new key and the change were separate steps.

**Fix.** In part. A door refuses a key that is an account's, or that it is handing to another. A key that took an account over is no account itself.

**Tests.** `TestDoorHandsAKeyToOneAccount`, `TestTwoAccountsDoNotGetOneKeyAtOneDoor`, `TestNewKeyIsNoAccountOfItsOwn`. `TestKnownBugTwoDoorsHandAKeyToTwoAccounts` is expected to fail.

**Cost.** None.

**Still open** at two doors within one round trip. Each statement is signed by both keys, and stands once any operator has it, so a check afterwards could refuse the call and not undo the change.
A cure needs the operators to agree on a claim first, by a message that earlier releases do not read. Only the holder of both accounts can bring it about.

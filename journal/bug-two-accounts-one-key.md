# Two accounts could change to the same key

**Found by** an independent test of ACME. Both got 200, and the deactivation of one closed the other. The new key's thumbprint also worked as a second account.

**Cause.** The question about the new key and the change were separate steps.

**Fix.** In part. A door refuses a key that is an account's, or that it is handing to another. A key that took an account over is no account itself.

**Tests.** `TestDoorHandsAKeyToOneAccount`, `TestTwoAccountsDoNotGetOneKeyAtOneDoor`, `TestNewKeyIsNoAccountOfItsOwn`. `TestKnownBugTwoDoorsHandAKeyToTwoAccounts` is expected to fail.

**Cost.** None.

**Still open** at two doors within one round trip. Each statement is signed by both keys, and stands once any operator has it, so a check afterwards could refuse the call and not undo the change.
A cure needs the operators to agree on a claim first, by a message that earlier releases do not read. Only the holder of both accounts can bring it about.

| Cure, worked out and not built | Why not |
|---|---|
| Operators reserve the key for the first account that a door names. An offer has a field for that, which earlier releases ignore | The claim has no proof. A liar that sees one can race it at three peers, and so stop any key change, which keeps a stolen key in use |
| The claim carries the new key's signature | No message has room for one that earlier releases would not take for the change itself, or for a forgery |
| The lower account keeps the key, and the other is closed | It closes an account whose change was confirmed, and only at upgraded operators. Today both go on working |

# Two accounts could change to the same key

**Found by** an independent test of ACME. Both got 200, and the deactivation of one closed the other. The new key's thumbprint also worked as a second account.

**Cause.** The question about the new key and the change were separate steps. Each statement is signed by both keys, and stands once any operator has it, so a check afterwards could refuse the call and not undo the change.

**Fix.** A key that took an account over is no account itself. And a change leaves its door only once five operators have promised the new key to the account (`account/claim.go`).
The claim is the inner JWS, which the new key has signed and which changes nothing by itself. A first fix covered only two calls at one door.

| Option | |
|---|---|
| Reserve the key for the first account that a door names | The claim has no proof. A liar that sees one can race it at three peers, and so stop any key change, which keeps a stolen key in use |
| The lower account keeps the key, and the other is closed | It closes an account whose change was confirmed |
| Promises in memory, for a minute | A change that reached one peer before its door crashed can spread at any later time |
| Note the promise in the record's `Account` | No new stored field, but a key whose change failed would count as deactivated |
| **A signed claim, and the account's ID at the end of the key's stored record** | Chosen. Earlier releases ignore those 43 bytes |

**A trap.** The claim shows the new key a round trip before the change. If a registered key were refused a promise, a liar could register it and stop the change. So only the door's first look asks about that.

**What remains.** A lying door can skip the claim, if the key's holder signs both changes. It can close an account more easily. Pairs that earlier releases made go on working.

**Tests.** `TestTwoDoorsDoNotHandAKeyToTwoAccounts`, `TestNoRaceHandsAKeyToTwoAccounts`, `TestAKeyIsPromisedToOneAccountForGood`, `TestAKeyChangeLeavesOnlyWithFivePromises`, `TestALiarThatRegistersTheNewKeyStopsNoChange`, `TestDoorHandsAKeyToOneAccount`.

**Cost.** A round trip and a sync more for each key change. Two claims that split the operators both lose. Earlier releases drop a packet that has a claim, so a key change at an upgraded door gets 503 until five have upgraded.

**Since fixed in full.** Now that [accounts come from the log](../../decisions/accounts-from-the-log.md), the first change to a key wins, whatever a door does.

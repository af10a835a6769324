# An orderly restart of the core ended the clients whose calls a hung worker had

**Found by** a model-run test of workers. 8 and 5 of 12 dehydrateds exited at `badNonce`.

**Cause.** The nonces were saved as spent, and the table that lets a lost call be repeated was not.

**Fix.** The stop saves the [traces](answer-lost-beyond-a-worker.md) of all calls that may be repeated, in `acme/calls`, and the start removes the file. A call that acts once is saved only
if it has ended. A repeat reaches its handler only if this core knows its nonce, or that is another door's, so a copy of the disk revives none of this door's.

**Tests.** `TestTheNextCoreServesTheRepeatOfAHungWorkersCall`, `TestASpentNonceServesOnlyACallWhoseAnswerWasLost`.

**Cost.** One more file at a stop. After a crash, repeats still get `badNonce`.

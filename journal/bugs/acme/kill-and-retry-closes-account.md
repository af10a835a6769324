# A kill and a second key change closed an account for good

**Found by** an independent test of leads from the others. After one kill, 4 of 13 such accounts were deactivated everywhere.

**Cause.** The door synced a key change before it offered it. The owner saw elsewhere that nothing had changed and made another, and the first came back with the door.

**Fix.** An ending is offered first, and stored when a peer has answered.

**Tests.** `TestEndingIsStoredOnlyOnceAPeerHasAnswered`.

**Cost.** None: the door's sync comes after the peers' and not before.

**What is left.** An ending that reached only operators which the next door's quorum leaves out. The owner is told to repeat the same change.

# Two first registrations of one key never agreed on its contacts

**Found by** an independent test of leads from the others: 20 of 20 accounts differed between operators.

**Cause.** Contacts broke ties only after a change.

**Fix.** They do from the start. So that registering again cannot replace confirmed contacts, a door asks a quorum first.

**Tests.** `TestFirstContactsAgreeInEitherOrder`, `TestFirstContactsAtTwoDoors`.

**Cost.** One more round for a new account that has contacts.

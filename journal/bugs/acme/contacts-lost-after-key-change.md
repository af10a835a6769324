# Confirmed contacts were lost, if the account had ever changed its key

**Found by** an independent test of ACME. A door that had been cut off for 6 s confirmed new contacts for 5 of 5 accounts, and no operator kept them.

**Cause.** Contacts are in the record of the account's first key, and the door asked a quorum only about the present one. Its revision was stale, and lost.

**Fix.** It asks about both before it counts the revision up.

**Tests.** `TestContactsOfAnAccountThatChangedItsKeyAreNotLost`.

**Cost.** One more round trip, for such accounts.

# An operator locked itself out by deciding its own rotation first

**Found by** an independent test of the core. With two operators down, the rotating one lost its uplink between its prevote and its precommit, and alone decided the window. Five honest operators then published nothing.

**Cause.** It showed its new peer key from the decision on. The others could learn of that key only from its votes.

**Fix.** It shows the new key once it has a record of the amendment, from its own log or from the others' public interfaces. A record takes five signatures, so five have decided by then. No peer refuses the old key before a record exists.

**Tests.** `TestANewPeerKeyIsShownOnlyOnceItsAmendmentIsPublished`.

**Cost.** None.

**Not taken.** Showing both keys in turn, which fails every other handshake, and cannot serve a peer that dials in.

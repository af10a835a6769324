# An order's `replaces` is missing at other front doors

**Found by** a review against RFC 9773, section 5.

**Cause.** Only the front door is told. The others learn an order from its terms and its request, and neither has it.

**Fix.** None. The proof could carry it in an unsigned member, but the stored form of another door's order has no place for it, and the last release could not read a new one. That would close the way back from an upgrade, for a field that decides nothing.

**Tests.** `TestKnownBugReplacesIsShownOnlyByTheFrontDoor` is expected to fail.

**Cost.** None.

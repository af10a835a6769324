# Orders that could not be sealed stopped their door's line

**Found by** a model that watched `seconds-two-dead.toml` on a starved machine, and then read the code. After the two deaths the doors showed `lantern_line_room` 0, and three of them gave about one turn a second or fewer.
That run had other causes for this too.

**Cause.** An order that has had no seal for 4 s counts its names against the line's room. That ended only with the core's first word on it.
An order that has lost one of its five passers gets none until it expires, which takes one or two periods. A few hundred such names took all of an idle door's room for that long.

**Fix.** Its names count only while it has a place among those that await a seal, and so until a later order overtakes it. One with fewer than five passers up takes no place at all.

**Tests.** `TestAnOrderThatCannotBeSealedDoesNotKeepTheLinesRoom` and `TestOrdersThatHaveLostAPasserHoldUpNoOthers`.

**Cost.** None is known.

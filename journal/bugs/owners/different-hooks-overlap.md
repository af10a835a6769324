# Different DNS hooks ran at once

**Found by** a second independent test of the owner's tools. Wrappers of one script could overwrite each other's edits of a zone, though owners were promised one hook at a time.

**Cause.** Each program got a lane of its own, so that a hung one held up no other.

**Fix.** All calls share a floor. One that has had it for a minute counts as hung, and gives it up. Waiting out its ten minutes would bring back the first bug, and stopping it after one would fail hooks that wait for their provider.

**Test.** `TestDifferentHooksTakeTurns` and `TestAHungHookGivesUpTheFloor`.

**Cost.** Each hung call delays other programs by a minute. A call that takes longer can still have company.

**Since then** [a long call keeps the floor](hook-beside-a-long-call.md).

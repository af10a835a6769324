# Native calls that waited for verdicts took the room of ACME's polls

**Found by** a review. It was not staged on real processes.

**Cause.** Since [a receipt waits for the verdicts](../../superseded/receipts-after-verdicts.md), a silent site keeps up to three calls open for minutes. They were held until ten sixteenths of the listener were in use, and polls of challenges only until eight.

**Fix.** Beyond five sixteenths, a call with nothing in line is held for half a second, and its owner is told to stay away for the rest of its hold.
Without that pause, each silent site would bring two calls a second to the doors that lack its receipt, since they do not know its age.

**Test.** `TestCallThatOnlyWaitsForVerdictsLeavesTheRoomToPolls`.

**Cost.** At a crowded door, a receipt that needs a second call can come up to 20 s later. The client comes back before its wait has trebled.

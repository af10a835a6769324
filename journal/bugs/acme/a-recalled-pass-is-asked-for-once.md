# An operator asked only once for a pass that a liar had stripped

**Found by** reading, in an independent test of ACME. It was shown in a unit test, and not on real processes.

**Cause.** An operator that has lost its result asks the order's door with one `Seek`. A door drops a peer's questions past 256 in one step, and a link can lose one. After 2 s the operator said no.

**Fix.** It asks again four times a second until then, for at most 256 orders at each door.

**Test.** `TestASeekThatTheDoorDropsIsSentAgain`.

**Cost.** A silent door gets up to 1,024 more messages of 33 bytes a second.

**Not taken.** Waiting for longer while the door keeps answering. A lying door could then hold up a close. So about 2,000 passes come back for sure from one door in 2 s, and more only if its steps are short.

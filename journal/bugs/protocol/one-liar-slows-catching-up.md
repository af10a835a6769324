# One liar slowed catching up to two slices a second

**Found by** a model-run test of the core. A faulty peer answered each question for heads with one true head. 80 slices took 34 s, beside four honest peers.

**Cause.** A peer that gave even one head got the next turn too. Reading for the same mistake found another: a signed head that a liar sent unasked put off the question for the newest, so it could set the pace that way.

**Fix.** Turns always go round. The newest head is asked for whenever a peer announces a later one than is known.

**Tests.** `TestALiarThatGivesOneHeadAtATimeIsNotAskedAgain`, `TestALiarCannotSetThePaceByShowingOneSignedHeadAtATime`.

**Cost.** A mute peer costs half a second in each turn of pages, of 1,024 heads each. An operator that is behind asks for the newest head twice a second, and not every four.

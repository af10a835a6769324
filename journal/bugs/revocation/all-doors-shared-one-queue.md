# A lying door's revocations could hold up every door's

**Found by** a model's reading of what each peer message costs, and reproduced in a unit test only.

**Cause.** All doors' revocations waited in one queue for one core, and one can take seconds. Those that a door had dropped stayed there, though it had its budget back.

**Fix.** Each door has a queue, and they take turns at the core. A queue sheds its dropped tasks before it grows.

**Tests.** `TestALyingDoorsRevocationsHoldUpNoOthers`, `TestDroppedRevocationsDoNotPileUp`.

**Cost.** None. A revocation can still wait for one of each other door's.

# One web root that hung stopped every other, and the run never ended

**Found by** an independent test of the owner's tools, with a mount that never answers. No sound site was renewed, and later runs found them all busy.

**Cause.** All web roots were written in turn, and none heeded its context.

**Fix.** A web root has a second to itself, and then the next is written too. Two seconds after its context ends, it is given up.

**Tests.** `TestAHungWebRootHoldsUpNoOtherAndEndsWithTheRun`, `TestASiteIsIssuedBesideAHungWebRoot`.

**Cost.** Each site on such a mount delays the later ones by a second, and keeps a thread. Their requests wait up to a minute for company.

**Not taken.** A lane for each web root: 10,000 sites would send 10,000 calls. A short time-out: it would fail sites on a slow disk.

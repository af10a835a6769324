# With two down, one flipped bit got an acknowledged order rejected

**Found by** an independent test of storage. A passer could not read its record of the order, gave no verdict, and meanwhile denied no other order to a door that was seeking.

**Cause.** Any error in reading was taken to pass, so the case was put off for ever.

**Fix.** That of [damaged-order-never-mended](damaged-order-never-mended.md): the operator knows its own pass by its seal.

**Test.** `TestADamagedOrderIsAsOnALostDisk`. **Cost.** None of its own.

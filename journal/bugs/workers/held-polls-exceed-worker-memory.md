# One client could hold twice a worker's `listen.memory_mib`

**Found by** an independent test of the doors: 2,500 padded polls kept 125 MiB, while the listener counted 18.

**Cause.** A parked call was charged as if nothing of it were kept. A worker keeps all of it, to send it again.

**Fix.** The worker tells the listener how much it keeps.

**Tests.** `TestAWorkerPaysForWhatItKeepsOfAParkedCall`.

**Cost.** A worker holds about a tenth fewer ordinary polls.

# An overloaded door said that it could not write to its disk

**Found by** reading, after a stress run.

**Cause.** Any call that waited 25 s for its change to be stored got the error of a failed write. Under load most of that wait is for the lock and the CPU.

**Fix.** The door notes when each write begins. It blames the disk only if a write has failed, or the present one has lasted 20 s. Otherwise it says that it is overloaded. Both are 503, and neither charges the owner.

We read every other reason that names the disk. Each follows a failed write, a measured sync or a count of bytes.

**Tests.** `TestAnOverloadedDoorDoesNotBlameItsDisk`, `TestADoorWhoseDiskHangsRefusesAnOrderInTime`.

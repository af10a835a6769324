# A busy worker failed its health check, and its calls then got `badNonce`

**Found by** the lab, with no known cause. An independent test of the doors repeated it: about 2,000 of 9,000 owners in a burst, with 250 open files.

**Cause.** `/health` was only on the public port. A full listener left the check in the kernel's queue, and the balancer gave up on a sound worker and sent its calls again.

**Fix.** The admin listener, which has its own files and memory, serves `/health` until the worker's last call is answered. The lab's balancer and the HAProxy file probe there.

**Tests.** `TestAWorkerTellsItsHealthAtItsAdminPortUntilItExits`.

**Cost.** A balancer must be pointed at `listen.admin` to gain from it.

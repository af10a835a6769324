# An operator was `impaired` for an hour after its orders were mended

**Found by** a model-run check of the promises under disk faults. Its rule `process/recovers` was then made to allow this.

**Cause.** Damage was listed for a fixed hour. So `/v1/health` said 503, and a balancer dropped a door that could issue.

**Fix.** It is listed until the folder has been set aside, as for the accounts. That no longer waits for an order to be written. The checker's rule is as it first was.

**Test.** `TestDamageIsAProblemOnlyUntilItIsSetAside`. `TestDamagedOrdersWaitForRoomOnTheDisk` now wants the lasting report from `doctor`'s check, and not from health.

**Cost.** Damage that is mended within five minutes pages nobody. The log has an error, and `doctor` names a folder that was set aside until it is deleted.

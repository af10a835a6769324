# A nearly full door took new certificates

**Found by** a model-run test of backups and disks. Its health said that it took none, and it took 20 of 20 orders and 20 of 20 native requests.

**Cause.** A full disk only lowered the room that the operator announced. The other six had room, so its own door went on.

**Fix.** Both doors refuse a new certificate while the disk is nearly full. Revocations, and orders that the door has taken, go on.

**Tests.** `TestANearlyFullDoorOnlyRevokesAndFinishesItsOrders`.

**Cost.** An ACME client that revokes by control of names needs a new order, and so another door.

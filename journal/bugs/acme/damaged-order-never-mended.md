# A damaged order record was never fetched again, and `doctor` found nothing

**Found by** an independent test of storage. One bit flipped in an older file of orders, and 20 of 20 polls at that door got 500.

**Cause.** Only damage that stopped the store from opening was dealt with. A later error went to the client.

**Fix.** A damaged order is unknown, as after a lost disk, so the door asks its peers for it. Health names the damage for an hour, and `doctor` reads every record.

**Test.** `TestADamagedOrderIsAsOnALostDisk`. **Cost.** `doctor` reads all stored orders. A damaged order that was not finalized is lost, and its client starts again.

**Not taken.** Setting the folder aside, which would lose every unfinalized order for one bit.

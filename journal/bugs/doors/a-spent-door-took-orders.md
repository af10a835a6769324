# A door that had had its part of the batch took ACME orders that it could not finish

**Found by** a model-run test of ACME clients, at `capacity = 4000`. Door 1 had issued its 1,000, and still named itself for the consortium. A new order waited 200 s in line, and its finalize then got 503, with 54 minutes to the close. Other doors were free.

**Cause.** The quota only stopped the line. A new order was refused for the share of the disks, and not for that of the entries.

**Fix.** While its quota is spent, and the close is over 200 s away, a door gives new orders 429 and names another.

**Tests.** `TestADoorWithNoEntryLeftTakesNoOrderUntilTheCloseIsNear` and `TestADoorWithNoEntryLeftIsNotNamedForNewOrders` failed before.

**Two mistakes on the way,** which a model-run test of the fix found. The first form took the batch from the core and the count from the ledger, which turns up to a second later. So just after a close it told clients to wait an hour.
It also refused orders at every door in a full batch, and so stopped revocation by control of names: `TestAFullBatchRefusesNoNewOrder`.

**Cost.** To revoke by control of names takes another door. A provider's client that would have repeated its finalize until the close must now repeat its order.

**What is left.** Orders that are under way when the last entry goes, and those in a full batch, still get 503: `TestKnownBugADoorTakesMoreOrdersThanItsLastEntries`.
To reserve an entry for each new order was not built. An order needs no control of its names, so strangers could then shut a door for a batch with orders that they never finish.

# A lying door wrote 30 kB to its peers' disks for each refused order

**Found by** a model-run test with a faulty operator: 10,000 orders added 343 MiB, where the door's whole credit was 6 MB.

**Cause.** An endorser stored all the passes of a proof, and a proof can have any number.

**Fix.** It keeps one for each operator that the policy has had. Those 112 bytes are written once for an order, whose terms the door has paid for.

**Tests.** `TestADoorCannotPadThePassesThatItsPeersStore`.

**Cost.** None.

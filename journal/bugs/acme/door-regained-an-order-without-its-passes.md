# A door that lost its disk in a finalize got the order back without its passes

**Found by** a model-run check of a record of clients' calls. The door and another passer came back on empty disks, and 7 of 20 repeated finalizes got 503.

**Cause.** The peers' answer to a search has no passes, so the new proof had none, and neither operator could say yes.

**Fix.** Peers also send an order's own door the passes that they have kept, and it takes the commonest. They go only into the proof: stored with the order, they would make it a witness by hearsay.

**Tests.** `TestADoorThatLostItsDiskInAFinalizeGetsThePassesBack`.

**Cost.** One more search in such a finalize. `3e43c57d` drops the new message, and nothing else.

# For up to a minute after a short cut, a door obeyed ended keys

**Found by** an independent test of ACME. A former key read the account, gave up an authorization and finalized an order with a key of its own.

**Cause.** Five operators confirm an ending, and the rest copied it once a minute.

**Fix.** The door asks a quorum before it reads an account, makes an order, gives up an authorization or finalizes. An operator also copies a peer's endings as soon as their link is back.

**Tests.** `TestDoorThatMissedAKeyChangeTakesNoStepForTheFormerKey`, `TestOperatorCopiesTheEndingsWhenALinkComesBack`.

**Cost.** Two more rounds among the operators for each order, and 503 for a read of the account while there is no quorum.

**What is left.** A stock client gives up if its newOrder or finalize fails, so those calls go by the door's own copy after 5 s with no quorum. A thief at a door that is cut off can then spoil an order. It gets no certificate.
Polls and challenges go by the copy too, which is stale only while a link is down or has lost an offer.

**Since fixed in full.** Now that [accounts come from the log](../../decisions/accounts-from-the-log.md), every signed call needs the lease. `TestAFormerKeyReadsNoOrderAtADoorThatIsCutOff`.

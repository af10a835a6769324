# A door that was restored or killed called issued orders `invalid`

**Found by** an independent check of the clients' record. A second test needed only a kill: up to 18 of 100.

**Cause.** A request that the disk had as unsent was given up at the order's expiry. It had left, and the door had forgotten.

**Fix.** The door keeps asking for the request's status. If the log has it, the order is finalized. It is withdrawn only once every batch of its lifetime is published, and a quorum confirms that it is unknown.

**Tests.** `TestRestoredDoorAsksTheLogAboutAnUnsentOrder`, `TestOrderThatNeverGetsAReceiptEnds`.

**Cost.** An order that was never taken is `invalid` two batches later.

**A bug that this caused.** A door that had left the consortium could neither get a receipt nor rule a request out, so such orders stayed `processing`. The scenario
`replace-operator` showed it. That door answers 503 and names the way on: `TestDoorThatHasLeftSendsItsUnacknowledgedOwnersAway`.

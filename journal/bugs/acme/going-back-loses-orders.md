# Going back to `e9294e5` lost finalized orders

**Found by** an independent test of the runbooks. All seven went back within a batch, and 14 of 14 orders with receipts were 404 at every door.

**Cause.** That release cannot read the orders' present form, so the changelog had them moved aside. A door that lacks an order asks its peers, which had done the same.

**Fix.** `lantern downgrade` rewrites the stopped operator's orders in the earlier form, unfinalized ones too. It refuses while a finalized order has no receipt, since that release would never send it.

**Tests.** `TestDowngradeKeepsEveryOrderInTheReleasedForm`, and the drills "and back" of both releases of format 2.

**Cost.** One more step, and room for a second copy of the orders. The reason for which a finalized order was abandoned is dropped, so that release answers from the log.

**Not taken.** Always writing the earlier form, which gives up the small commits. Keeping three operators on the new release for two batches, which is no way back in a hurry.

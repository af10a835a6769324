# An order that was called `invalid` was issued

**Found by** an independent test of ACME. The owner gave up an authorization while finalize waited: `ready`, `invalid`, then `valid`.

**Cause.** Nothing marked an order as finalized until its request had a verdict, or the call had timed out.

**Fix.** The request is stored with the reservation of its key, and the order is `processing` from then on. An authorization that is given up later changes nothing, as after any finalize.

**Tests.** `TestOrderIsProcessingFromTheStartOfFinalize`.

**Cost.** Each finalize writes its request once more, about 2 kB, in the sync that it already made.

**Not taken.** Abandoning the order: its request may have left. Refusing the deactivation: clients give up authorizations after any order, and RFC 8555 lets them.

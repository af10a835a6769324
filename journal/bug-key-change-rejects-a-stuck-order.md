# A key change gets an order rejected that waits for its fifth yes (open)

**Found by** an independent test of the ACME fixes. One of an order's five passers hung, so finalize answered with no receipt. The owner changed its key and repeated the finalize. The passer came back and said no.

**Cause.** The request had left with the former key's proof. An operator keeps one copy of a request and gives it one verdict, so the new proof does not count.

**No fix yet.** None was built. A yes to the former key would give a thief a certificate, since a JWS has no date. Holding the key change until the order ends would keep a stolen key in use.
A cure needs operators to replace the proof of a request that they hold, which changes the protocol. No receipt is broken, and the owner can order again.

**Test.** `TestKnownBugKeyChangeRejectsAnOrderWithNoReceipt`, which is expected to fail.

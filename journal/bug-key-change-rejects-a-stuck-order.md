# A key change gets an order rejected that waits for its fifth yes (open)

**Found by** an independent test of the ACME fixes. One of an order's five passers hung, so finalize answered with no receipt. The owner changed its key and repeated the finalize. The passer came back and said no.

**Cause.** The request had left with the former key's proof. An operator keeps one copy of a request and gives it one verdict, so the new proof does not count.

**No fix is possible for a client that does not finalize again,** and no stock client does. The fifth passer sees a request signed by a former key, with four yeses. It sees the same if a thief finalized after the change:
two liars were among the five that confirmed it, and say yes, as do two honest operators that missed it. A JWS has no date. So a yes in the first run is a thief's certificate in the second.
Holding the key change until the order ends would keep a stolen key in use.

**For one that does,** the new proof could be sent to the passers in a new message. But a passer that comes back gets the old copy at once, and would have to withhold its no in case an owner repeats a call by hand.
A thief's request would then lapse with no reason given. That was not built. No receipt is broken, and the same owner can order again.

**Test.** `TestKnownBugKeyChangeRejectsAnOrderWithNoReceipt`, which is expected to fail.

# A lying door could write evidence past its ration

**Found by** reading. Each yes to an order writes a line of evidence, but only the first was charged. A door could pack one passed order again and again, and never seal it.

**Fix.** Each later yes pays for its line. It may draw on the door's reserve, so a door that has spent its share can still mend a short entry.

**Test.** `TestEachYesToAnOrderPaysForItsEvidence`. Planted as `repacked-order-writes-for-free`.

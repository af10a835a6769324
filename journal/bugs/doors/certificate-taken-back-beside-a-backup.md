# With two down, an operator took a certificate back while a peer caught up

**Found by** a model-run check of clients' records, in 38 of 489 calls.

**Cause.** A certificate is given once five operators say that they store its signatures. A peer on an old disk stopped saying so.

**Fix.** Each peer's furthest word stands. One that has lost its disk counts among the faulty, as one that lies about it does.

**Tests.** `TestSignaturesStaySpreadWhileAPeerCatchesUp`.

**Cost.** None.

**A mistake in the fix.** A model's review found that one false announcement, of a far slice, then stood until its hearer restarted. One that is level with the hearer now replaces any: `TestOneFalseAnnouncementDoesNotOutlastItsLiar`.

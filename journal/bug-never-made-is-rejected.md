# After a flood, a request that was never made was called rejected

**Found by** a review, and shown by an independent test with a lying operator.

**How it showed.** After one liar's 80,000 junk requests, 18 of 18 random IDs were `rejected`.

**Cause.** A flooded list leaves out requests with under three verdicts, and the operator took any ID that it lacked for one of those.

**Fix.** It answers `expired`, with a detail that says what it cannot tell, and that there is no certificate.

**Not taken.** A new type of problem, which released clients would not act on. Keeping more of a flooded list: all operators must keep the same bytes.

**Test.** `TestFloodedListRejectsNoRequestThatWasNeverMade`.

**Cost.** A request that did lapse in such a batch is also `expired` after `lifetime` + 2 batches, and not after 7 days. Without its ID, no answer is right for both. A flooded list's rejections still lose their names.

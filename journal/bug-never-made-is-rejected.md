# After a flood, a request that was never made is called rejected

**Found by** a review, and shown by an independent test with a lying operator.

**How it showed.** After one liar's 80,000 junk requests, 18 of 18 random IDs were `rejected`.

**Cause.** A flooded list leaves out requests with under three verdicts, and the operator took any ID that it lacked for one of those.

**Still open.** Without the IDs, no answer is right for both. The answer's detail says that it holds only for a request with a receipt.

**Tried, and undone.** Answering `expired`. A request that did lapse then lost its rejection within seven days, which breaks a promise to owners who have receipts, for the sake of IDs that nobody was given.

**Not taken.** A new type of problem, which released clients would not act on. Keeping the IDs of requests that three operators held would cure it, and needs a new form of list that all keep alike.

**Test.** `TestKnownBugFloodedListRejectsWhatWasNeverMade` is expected to fail.

# Two signed heads left no evidence if the false one came first

**Found by** a model-run test of the core. Three operators received both of a liar's signatures for each of ten slices, and kept nothing.

**Cause.** A signature on another head was dropped unless the true one was there already. Likewise, a vote or proposal that came after the decision was never compared.

**Fix.** Each head in memory keeps each operator's first signature on a rival, and accuses when the true one comes. The last slice's votes are kept until the next is decided.

**Tests.** `TestTwoHeadsAreEvidenceThoughTheFalseOneComesFirst`, `TestTwoVotesAreEvidenceThoughOneComesAfterTheDecision`.

**Cost.** At most seven rivals for each head in memory.

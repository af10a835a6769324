# An order's `replaces` was missing at other front doors (narrowed, and open)

**Found by** a review against RFC 9773, section 5.

**Cause.** Only the front door was told. The others learn an order from its terms and its request, and neither had it.

**Fix.** The request's proof carries it among the passes, under the number 0, which no operator has. `e9294e5` and `0c3b93c` accept and store those unread, so no format changes and the way back stays open.

**Tests.** `TestEveryOperatorThatJudgedAnOrderShowsWhatItReplaces`.

**Cost.** Up to 141 bytes in a renewal's proof. An operator on `5c28eba` that has lost its disk does not find its own pass in such a proof.

**What is left.** An operator that never judged the request takes the order from its peers, and gets only what the ID hashes. And nobody signs the field, so a liar's copy of the request can have another. It decides nothing at those operators.
`TestKnownBugAnOperatorThatMissedARequestLacksItsReplaces` is expected to fail.

| Whole cure | Why not |
|---|---|
| Hash it into the ID, by the salt | Released operators refuse a longer salt, and its 16 random bytes are all that a token has |
| Put it in the order's URL | Each door would only echo the client. The URL for finalize is a format, and cannot have it |

# An order's `replaces` was missing at other front doors

**Fixed** in [the switch to slices](../../decisions/the-switch.md), since when the order's ID hashes the field: `TestAnOperatorThatMissedARequestShowsWhatItReplaces`. The rest is as it was written then.

**Found by** a review against RFC 9773, section 5.

**Cause.** Only the front door was told. The others learn an order from its terms and its request, and neither had it.

**Fix.** The request's proof carries it among the passes, under the number 0, which no operator has. `e9294e5` and `0c3b93c` accept and store those unread, so no format changes and the way back stays open.

**Tests.** `TestEveryOperatorThatJudgedAnOrderShowsWhatItReplaces`.

**Cost.** Up to 141 bytes in a renewal's proof. An operator on `5c28eba` that has lost its disk does not find its own pass in such a proof.

**What is left.** An operator that never judged the request takes the order from its peers, and gets only what the ID hashes. And nobody signs the field, so a liar's copy of the request can have another. It decides nothing at those operators.
A test showed that.

**The whole cure needs a new version of the operators' protocol.** It went in with [the switch to slices](../../decisions/acme-on-slices.md), and that test passes under a new name: 21 lines in, and 39 out.

- An order's salt becomes `n(8) hash(32) random(16) door(1) replaces`, and `request.MaxSaltSize` 192. Its length still fits one byte.
- The salt is in the order's ID, which the client signs at finalize, so nobody can alter it or leave it out. It is in every ask, `Found`, request and stored order, so no message or stored form gains a field.
- The note among the passes goes. The patch also deletes its reader, so an order from before the change then shows `replaces` only at its own door. Keep `Passes.Note` for a release to avoid that.

It cannot go in beside earlier programs. They refuse a longer salt in an ask, so every renewal with `replaces` would fail until five had upgraded. And they cannot parse a parcel that has one, so a liar could stall a close during the upgrade.

| Other cures | Why not |
|---|---|
| Make the salt's 16 random bytes a hash of `replaces` and a nonce, and send those beside the request | Earlier programs take it, and nobody could alter the field. But a liar could leave it out, since such a salt looks like any other, and it needs a new message for `Found` |
| Put it in the order's URL | Each door would only echo the client |
| Put it at the start of the URL for finalize, which the client signs | An operator that missed the request lacks that too |

# An order whose key was listed stayed `processing`, and then turned `valid`

**Found by** a model-run test of ACME orders. Its entry lacked a dead validator's signature. When that one returned, the client got a certificate that had been revoked before.

**Cause.** The order failed only for a request that was `rejected`, and a short entry is `included`.

**Fix.** The log's status says which revocation bars a short entry. The operator stores that with the order, and only then says `invalid`.

**Tests.** `TestAnOrderThatIsRevokedWhileShortFailsForGood`.

**Cost.** One write for such an order.

**A mistake on the way.** A model-run test of the fix polled a door in its first second on an empty disk. It had a certificate's revocation and not yet its signatures, and failed a `valid` order for good.
A wait of 15 s came next. It proved nothing, and an operator that was first asked after the late signature said `valid`.

**The rest of it.** Each operator that is asked while it finds the entry revoked and short stores that for good. A revoked order is `invalid` if five have, and `valid` if five have not.
Five store a certificate's signatures before it is given, so an order that was `valid` cannot fail.

**Tests.** `TestAnOrderThatFailedWhileShortIsValidNowhereAfterALateSignature`. In `TestARevokedOrderDoesNotFailWhileItsSignaturesAreBeingFetched`, two operators now lack the signatures for 100 s, where all seven did for 5.

**Cost.** A new message and stored part. The first poll of a revoked order asks the peers, and gets 503 with no quorum.

That 503 failed `TestDoorKeepsItsWordAcrossARestart`. So a door that answers a finalize with `valid` stores that, in one byte, and asks nobody.

## Two holes in that

A model-run test of the fix found both.

**An answer that was kept too early.** A door that had the revocation first heard "not barred" from five, while the entry was still short. It kept that, and said `valid` after the late signature: 5 of 6 orders, with its peers' disks 200 ms slower.
Only a question that began with the certificate there now makes an order `valid`. A short order's polls ask the peers again, every 2 s at most, until five are barred.
Test: `TestADoorThatHasARevocationFirstDoesNotCallItsOrderValid`.

**One lost disk.** Just five were barred, and one of them was rebuilt after the late signature. With four against three, the `invalid` order was `processing` everywhere.
Once the certificate is there, four are now enough. That changes only answers that were `processing` with no way to `valid`.
That was undone. A model's review showed that four split an order between `valid` and `invalid` with no liar and no lost disk: `TestTwoThatAreBehindGiveARevokedOrderNoSecondEnd`.

## A second round

**How it showed.** Three barred against four stayed `processing` for good, and so did an `invalid` order after one lost disk. With three lost it turned `valid`.

**Cause.** Four bars could mean a failure that had been told, less one disk, or a race that the signature had won. No disk said which.

**Fix.** Unless five are unbarred, an end now takes five equal votes. An operator that has voted asks the rest to, and each surveys the others itself and stores one vote for good.
It votes `invalid` on five bars or on three such votes. It votes `valid` if it has the certificate, and five that it hears have not voted `invalid`. Two ends would need an honest operator to vote twice.

**Tests.** `TestAnOrderThatTooFewFoundRevokedEndsAsValid`, `TestAnOrderThatJustFiveFoundRevokedStaysInvalidWhenTwoLoseTheirDisks`, `TestAFailedOrderIsNotValidWhileTwoThatKnowAreDownAndOneHasLostItsDisk`.

**Cost.** Two kinds of message, a stored part, and 130 lines. Such an order takes seven surveys and a write at each operator, once, and its poll up to 2 s more.

**What is left.** Votes are copied only at a poll. If all but two of them are lost between two polls, the order turns `valid`, with its revoked certificate, as a test showed.
At the poll, those two look like two liars, so only [a copy at each rebuild](order-gone-after-rebuilds.md) could help. The votes could also [split](split-votes-left-an-order-processing.md).

## The votes are gone

**Fixed** by no longer deciding the race: [revocation ends certificates, and never orders](../../decisions/revocation-ends-no-order.md). The tests above went with the votes. `TestNoStatusOfARevokedOrderIsTakenBack` takes their place.

# An order whose key was listed stayed `processing`, and then turned `valid`

**Found by** a model-run test of ACME orders. Its entry lacked a dead validator's signature. When that one returned, the client got a certificate that had been revoked before.

**Cause.** The order failed only for a request that was `rejected`, and a short entry is `included`.

**Fix.** The log's status says which revocation bars a short entry. The operator stores that with the order, and only then says `invalid`. An operator that is first asked after the late signature still says `valid`: its log no longer shows which came first.

**Tests.** `TestAnOrderThatIsRevokedWhileShortFailsForGood`.

**Cost.** One write for such an order.

**A mistake on the way.** A model-run test of the fix polled a door in its first second on an empty disk. It had a certificate's revocation and not yet its signatures, and failed a `valid` order for good.
An entry must now stay short for 15 s after it is first found revoked: `TestARevokedOrderDoesNotFailWhileItsSignaturesAreBeingFetched`. That is a wait and no proof, so a slower fetch could still do it.

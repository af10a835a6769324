# A finalize at an order's expiry got a 500 that blamed the operators

**Found by** a model-run test of ACME orders. 11 of 12 calls between `expires` and that window's publication were told that too few had endorsed them.

**Cause.** The door goes by the published windows, and the core by its open batch. The order got a stamp that was too late, and no operator was asked.

**Fix.** Such a stamp gives `orderNotReady`, with the true reason, and the domain's limit is refunded. Refusing by the door's clock was not taken: a wrong clock must end no order.

**Tests.** `TestAFinalizeThatMeetsTheExpiryIsToldSoAndCostsNothing`.

**Cost.** None.

**A mistake on the way.** At first the order's own `error` was `orderNotReady` too. In `ci/lost-disks` an outage made six good orders late, and their clients took that for a verdict on their sites. It is `serverInternal` again, with the true reason.

# One operator down stopped ACME in a handover

**Found by** an independent test of the operator's tools. With two seats changing and one other operator down, none of 8 good challenges had an answer after 122 s,
though six operators could pass them.

**Cause.** A door counted only on those that stay, so that an order had both its chances. Here those were four. One no among the five had the same effect.

**Fix.** The door still prefers five that stay. When they cannot be had it counts on those that leave too, until their last batch closes.
[That close waits](../protocol/amendment-takes-a-fifth-passer.md) for the order's verdicts.

Asking the newcomers as well would save an order that is finalized just after that close. It was not built: they need not have started, so it cannot stand in for this.

**Tests.** `TestOrderGetsItsReceiptInAHandoverWithoutOneThatStays`, `TestOrderWaitsInAHandoverForThoseWhoStay` and `TestAnOrderIsTakenInAHandoverWithOneOperatorDown`.

**Cost.** Such an order gets `orderNotReady` if its challenges pass before that close and its finalize comes after. Its certificate needs the signature of one that leaves.

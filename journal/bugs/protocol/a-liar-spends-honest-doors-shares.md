# A liar had its junk charged to honest doors

**Found by** an independent test of the core, on real processes.

**How it showed.** The liar gave each honest operator parcels that named that operator as their sender. The others fetched them from it, and no door gave a receipt.

**Cause.** An answer to a fetch is the same message as an offer, so an operator that passed such a parcel on seemed to offer it.

**Fix.** A parcel is no offer if its sender was asked for it, unless that door's reminder named it, or if it is here already. A door reminds only of its own offers.

**Not taken.** A new kind of message for answers: released operators would drop it. Holding only on a reminder: every receipt would take 250 ms longer.

**Test.** `TestAnAnswerIsNoOffer`.

**Cost.** An offer that is overtaken by a fetch gets its hold at the next reminder. An answer that comes over half a second after nothing needs it is still taken for an offer.

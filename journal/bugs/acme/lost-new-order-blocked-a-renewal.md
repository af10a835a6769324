# A lost answer to new-order stopped mod_md's renewal for hours

**Found by** a model-run test of stock clients. The real mod_md renewed with `replaces`, and a proxy dropped the answer once. Every later try got 409 `alreadyReplaced`, which lasts until the unseen order expires.

**Cause.** The door had stored an order that replaces the certificate, and the client did not know its URL. mod_md never tries without `replaces`.

**Fix.** A new order with the same account, names, profile and `replaces` as one that is pending gets that one. One order still replaces the certificate, as RFC 9773 wants. After a restart the door first asks whether it was finalized.

**A mistake on the way.** At first a `ready` order was given again too. A model-run test had one whose passer had left: its finalize said to make a new order, and that was the same one. It gets 409, as before.

**Tests.** `TestARenewalWhoseAnswerWasLostGetsTheSameOrder`, `TestARestoredDoorDoesNotOfferARenewalThatWasFinalizedSince`. `TestOrdersMadeAtOnceReplaceACertificateOnce` now counts orders, where it counted answers.

**Cost.** Two programs that share an account and renew one certificate at once share the order, and the second key is refused at finalize, where it was refused at new-order.

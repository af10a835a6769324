# A late denial ended the next search for an order

An operator that heard its peers 2.5 s late answered 404 for an order that had been `valid` elsewhere for 1.4 s. [The check of the promises](../../reviews/promises-checked-after-scaling.md#the-last-run) found it.

**The cause.** A search repeats its question four times a second, and a denial named only the order. So the answers to one poll's repeats ended the next poll's search. A call could also join a search that had its denials already.

**The fix.** Each call has a search of its own, with a number that the answers carry. Numbers begin at random in each run.

**Siblings.** The hearing that dates a finalize against a key change took any denial too, and could so give a final no. It is numbered likewise.
A door's questions about accounts, and recalls, already had a ticket for each call.

The tests are `TestADenialEndsOnlyTheSearchThatItAnswers` and `TestALateDenialIsNotHeardAgainstAFinalize`.

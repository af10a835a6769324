# A key change gets an order rejected that waits for its fifth yes (narrowed, and a limit)

**Found by** an independent test of the ACME fixes. One of an order's five passers hung, so finalize answered with no receipt. The owner changed its key. The passer came back and said no.

**Cause.** The request had left with the former key's proof. A JWS has no date, so the passer could not tell it from a thief's.

**Fix.** The other operators can date it, also those that failed the challenge: each stores the order's subject key only if the signer then acts for the account. Before its no, an operator asks them (`order/witness.go`).
Five that saw it share an honest one with the five that confirmed the change, so the finalize came first. That is all that five yeses showed. One that has the key only on others' word is no witness, and a deactivation still gives a no.

**Tests.** `TestPasserSaysYesToAFinalizeThatFiveSawBeforeAKeyChange` and `TestFormerKeyGetsNoYesWithoutFiveWitnesses`. On seven real processes, the fifth passer was paused across the finalize, killed, and started after the change.
The order was issued, and without the fix it was not.

**The first form asked only once.** A peer answers 256 questions in a step, so an independent test of this fix had 355 of 1,000 witnessed orders rejected. The unheard are now asked again, and none was (`TestAWitnessThatMissedTheQuestionIsAskedAgain`).

**Cost.** A no to a former key takes a question to each peer, and up to 2 s. An answer about a finalized order is 55 bytes longer. No stored form changes. Earlier releases pass over the new message and are no witnesses.

**No fix is possible with fewer than five witnesses,** as when the request has not left its door. Four are also what a thief gets after the change:
two liars that were among the five that confirmed it, and two honest operators that missed it. So a yes in the first run is a thief's certificate in the second.
Holding the key change until the order ends would keep a stolen key in use. No receipt is broken, and the owner can repeat the finalize or order again.
`TestAKeyChangeStopsAFinalizeThatHasNotLeft` shows that case.

**Tried again,** with the operators' protocol free to change. The new key's next poll of the order is a signed word that the order is still wanted, but it names no subject key, so a lying door could put it beside a thief's finalize.
A subject key's hash in the order's URL does not help, since the door chooses the URL. It is now a limit of the threat model.

**A trial of the door's word.** The door answered a hearing with the key that it had reserved, and that alone counted as a witness. The order of `TestAKeyChangeStopsAFinalizeThatHasNotLeft` was then `valid`, with seven validators.
But a former key got a yes in two cases of `TestFormerKeyGetsNoYesWithoutFiveWitnesses`, so one lying door could certify a thief's key. It was undone.

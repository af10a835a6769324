# A lying door can close a stock client's account

**Found by** an independent test of ACME. The door gave the account's URL as an authorization's, and lego gave that up.

**Cause.** RFC 8555 has one payload for both deactivations, and the door chooses the URL.

**Fix.** None is possible. The statement that RFC 8555 prescribes is byte for byte what an owner sends who means it, so no operator can tell them apart. Letting the key undo it would let a thief undo a real one, and deactivation is promised to be final.

lego could be spared, since its payload for an authorization has an empty `identifier`. But released operators accept that statement, so copies of the account would differ for good, and the next way would remain.

**A false `Location` does the same,** as a review suspected and a test confirmed. The client's next key change names another account, whose chain does not grant the new key, so that key counts as deactivated.
To ignore such a statement would not help. The door has told the client that the change is made, and the client has dropped its old key. A lying door gets as much by dropping a correct change.

**Tried again,** with the operators' protocol free to change. Operators could demand two deactivations with different nonces, but a stock client sends one and believes the answer, and a door can have it give up two authorizations.
They could refuse lego's form, which spares one client. The promises before a key change could refuse a claim for the wrong account, but the liar is the door that would ask. It is now a limit of the threat model.

**Tests.** `TestALyingDoorCanCloseAnAccount`, `TestAFalseLocationClosesAnAccount`.

**Cost.** None.

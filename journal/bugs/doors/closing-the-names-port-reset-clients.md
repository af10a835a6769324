# Closing the name's port reset clients, who then tried no other address

**Found by** [a review](../../reviews/closing-the-names-port.md).

**Cause.** A door that shed stopped accepting, and kept its kernel's queue full. That dropped the last packets of handshakes, whose clients thought themselves connected and repeated them only seconds later.

**Fix.** The door accepts all that the kernel has begun. To shed, it drops SYNs and makes the queue long.

**Test.** `TestAServerThatShedsResetsNobodyAsItCloses`, in which the nineteenth of 100 clients was reset.

**Cost.** The queue is still short while the port is open, so a client whose last packet is lost twice can yet be reset. On systems other than Linux, nothing is dropped before the port closes.

**Open.** While the port is closed, a provider that needs a new connection for a nonce loses that order: `TestKnownBugAFloodShutsOutAClientThatIsBeingServed`. It closes [only in a flood](../../decisions/refusing-in-words.md).

# Closing the name's port reset clients, who then tried no other address

**Found by** [a review](../../reviews/closing-the-names-port.md).

**Cause.** A door that shed stopped accepting, and kept its kernel's queue full. That dropped the last packets of handshakes, whose clients thought themselves connected and repeated them only seconds later.

**Fix.** The door accepts all that the kernel has begun. To shed, it drops SYNs and makes the queue long.

**Test.** `TestAServerThatShedsResetsNobodyAsItCloses`, in which the nineteenth of 100 clients was reset.

**Cost.** On systems other than Linux, nothing is dropped before the port closes.

**Open. Resets did not end, and may be no rarer.** Of the orders that lost a nonce in a tenfold run, 15% were reset. At three times that was 9%, and 2% with the old code.
The queue is still short while the port is open, so the kernel gives SYN cookies, and `IP_MINTTL` then drops those handshakes' last packets: `TestKnownBugAClientWithASYNCookieIsResetAsThePortCloses`.
A socket filter could drop SYNs alone, but the kernel refused one to a process without privileges. A queue that is always long [lost the rate](../../decisions/refusing-in-words.md#what-was-tried).

While the port is closed, a provider that needs a new connection for a nonce loses that order: `TestKnownBugAFloodShutsOutAClientThatIsBeingServed`. It closes [only in a flood](../../decisions/refusing-in-words.md).

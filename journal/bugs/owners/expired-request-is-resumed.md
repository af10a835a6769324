# A request whose certificate had expired was awaited without end

**Found by** `TestRandomLife`, at one of 200 seeds. A request was interrupted, and no run came for two weeks. Each run then waited for its outcome until
the timeout, for as long as operators still gave the expired certificate.

**Cause.** A request with a receipt was resumed at any age, and the client takes no operator's word that a certificate is of no use.

**Fix.** A request that is a window old is replaced.

**Test.** `TestWhatIsResumed`.

**Cost.** None.

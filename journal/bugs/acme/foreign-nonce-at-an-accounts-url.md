# With the consortium's URL, dehydrated could not change or close its account

**Found by** a model-run test of ACME orders. `--account` and `--deactivate` ended at `badNonce` six times in seven.

**Cause.** The client takes its nonce from whichever door the name leads to, sends it to its account's own door, and does not try again.

**Fix.** A nonce begins with its door and its date. At an account's URL, a door takes another's once, if it is recent and later than its own start. The client's signature covers the date and the URL, so the call cannot be replayed here or elsewhere. Asking the other door would have needed a new message.

**Tests.** `TestAnAccountsURLTakesAnotherDoorsNonceOnce`.

**Cost.** Eight more characters, and up to 16,384 nonces in memory. A flood that fills those brings `badNonce` back for two minutes.

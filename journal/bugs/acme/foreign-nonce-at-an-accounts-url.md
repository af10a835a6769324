# With the consortium's URL, dehydrated could not change or close its account

**Found by** a model-run test of ACME orders. `--account` and `--deactivate` ended at `badNonce` six times in seven.

**Cause.** The client takes its nonce from whichever door the name leads to, sends it to its account's own door, and does not try again.

**Fix.** A nonce begins with its door and its date. At an account's URL, a door takes another's once, if it is recent and later than its own start. The client's signature covers the date and the URL, so the call cannot be replayed here or elsewhere. Asking the other door would have needed a new message.

**What failed.** One table for all callers, filled before the signature was checked. A model-run test filled it with 16,400 unsigned calls, and owners got `badNonce` again.

**Tests.** `TestAnAccountsURLTakesAnotherDoorsNonceOnce`.

**Cost.** Eight more characters. Up to eight nonces for each account are kept for two minutes, and a ninth gets `badNonce`.

# Good revocations by control of names spent the limit on unknown orders

**Found by** a model-run test of ACME clients. Past that limit, an account with valid authorizations got 429 for requests that it had never made.

**Cause.** The search for its control of the names was charged, and not refunded when it succeeded.

**Fix.** It is refunded once the revocation is acknowledged.

**Test.** `TestOnlyRevocationsByControlThatFailCountAsSearches` failed before.

**Cost.** None. A search that fails, or is repeated while the door cannot tell, still counts.

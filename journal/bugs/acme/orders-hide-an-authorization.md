# A valid authorization could not revoke once its account had made 200 more orders

**Found by** an independent test of ACME clients. The refusal was final, and told the owner to get the authorization that it had.

**Cause.** The door looked at the account's newest 200 orders. **Fix.** It looks at all that have not expired, and counts only those with a valid authorization for one of the names.

**Test.** `TestAuthorizationRevokesAfterManyOtherOrders`.

**Cost.** Such a call reads up to 3,000 orders at the default limits. A source may make 1,000 of them an hour. Nothing else was tried.

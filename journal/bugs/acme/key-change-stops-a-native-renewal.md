# After a long outage, a native request was rejected because its account had changed its key

**Found by** an independent test of the core. The request had seven yeses, the account then changed its key, and all were down for nine hours.

**Cause.** An old yes is renewed by a new look at CAA. For an ACME order that lets a former key pass, and for a native request it did not.

**Fix.** Both refuse a renewal only if the account is closed.

**Test.** `TestKeyChangeDoesNotStopAYesFromBeingRenewed`. **Cost.** None. Nothing else was tried.

# One owner's silent names kept a shared host's other tenants waiting

**Found by** a review of shared resources. In a test with 100 sockets, a neighbour waited behind all of 60 requests, each with one good name and 99 silent ones.

**Cause.** The names of a request that has begun go before any request's first name. Accounts took turns only within each of those two classes.

**Fix.** Once an account has a window of slow tasks at a host, its others there go behind the batch's first attempts, unless another operator has passed their request.

**Test.** `TestOneOwnerDoesNotFillASharedHost`. **Cost.** A good owner of many slow names goes after its neighbours.

**Limit.** Admission sees a host's whole queue, so neighbours may still wait for their receipts. Leaving that owner's names out would give it receipts that could not be kept.

**Not taken.** A cap on an account's connections: at the default size, a host's window binds long before it.

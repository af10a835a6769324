# In a handover, `status` said "no quorum" while certificates were issued

**Found by** a model-run test of the runbooks. Two newcomers had yet to start, and one other was down. All six were `failing`, and an account could not read itself. The same showed for 2 to 3 s after any outage.

**Cause.** Reads and leases of accounts wanted a quorum of the coming policy. Health called silent peers the operator's own failure.

**Fix.** Reads and leases rest on the policy in force, which every write reaches. Silent peers are a problem that names them, once it has lasted 5 s. Only unreadable or unwritable accounts are `failing`.

**Tests.** `TestOrderGetsItsEntryInAHandoverWithoutOneThatStays`, `TestAccountsChangeInAHandoverWithoutTheNewcomers`, `TestOnlyALastingFaultOfTheAccountsIsTold`.

**Cost.** A fault of the accounts shows 5 s after health is first asked for.

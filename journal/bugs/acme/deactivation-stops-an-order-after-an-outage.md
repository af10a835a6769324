# After a long outage, a deactivation stops an order that has its receipt

**Fixed** by [the switch to slices](../../decisions/the-switch.md): `TestADeactivationStopsNoOrderAfterALongOutage`. The rest is as it was written then.

**Found by** an independent check of clients' records under faults. At first only the promise in docs/owners/acme.md was narrowed, which is no fix.

**How it shows.** An order has its receipt, its account is deactivated, and all operators stop for nine hours. The order is then rejected with "the account is deactivated". An open account's order, in the same outage, was issued.

**Cause.** A yes counts for 8 hours after its CAA check, so each operator must give it again. That second look excuses a change of key, but not a closed account: see `Machine.admit`, and `Accounts.lookUp` for native requests.

**Not tried.** Excusing a closed account there is one condition in each. But it changes verdicts, and has operators say yes for an account that they know to be closed, perhaps because its key was stolen.
RFC 8555 would rather have [such an order cancelled](deactivated-accounts-order-is-issued.md), and `TestKeyChangeDoesNotStopAYesFromBeingRenewed` wants that no. One of the two promises has to give way.

**Test.** A drill showed it.
In about two runs of three the close first waits out the policy's `patience`, so the drill sets that to 10 s.

# Three gaps in the fixes for routers and shared hosts

**All three are fixed,** the third [later](extra-address-escapes-a-pace.md): `TestAnExtraAddressDoesNotEscapeAHostsPace`. The rest is as it was written then.

**Found by** an independent test of those fixes, on real processes. Two are fixed, and have been tried again only in Go tests.

## Behind a Linux router with no route, three to five operators blamed a good site

**Cause.** Every probed host had to be refused within 100 ms, and a router limits its errors.

**Fix.** Once a site has had no route, the other hosts get the probe's whole time, and their silence counts as no route. One that answers, even to refuse, clears the operator.

**Test.** `TestARouterThatLimitsItsErrorsHasNoSiteBlamed`.

**Cost.** In a quiet consortium, a site with no route waits for its verdict if all the latest hosts have since closed their firewalls. Hosts are forgotten after ten minutes, which ends that wait.

**Second fix.** That also ended the excuse for a real fault, so sites were blamed again. Hosts are now kept for as long as no probe is answered and one network after another has no route, be it a site's or a host's.
One dead network cannot keep them. Two can, in a consortium where no site passes, and failed connections then get no verdict until one does. `TestHostsAreRememberedWhileARouterHasNoRoute`.
The operators show `failing` during these waits: a test showed that, and passes as `TestASiteWithNoRouteLeavesAQuietOperatorHealthy` now that [reference hosts](../../decisions/reference-hosts.md) have replaced these rules. It had the same input as the router's test, and the other answer would be a wrong no.
A firewall that drops packets gives no such sign, and is still blamed on sites after ten minutes.

## With two silent accounts at its host, a neighbour's challenge took up to 72 s

**Cause.** An eighth of a host's connections was kept from each account, and not from two.

**Fix.** An account may have seven connections for each that is still free. One gets seven eighths, as before, and k that press on leave one in 7k + 1.

**Test.** `TestSeveralAccountsLeaveANeighbourSomeOfAHost`.

**Limit.** Accounts that come one after another each take seven eighths of what is left, until the first one's connections time out. A neighbour may also wait one time-out for [a slot](../acme/waits-that-tests-were-moved-off.md).

## A host that takes 20 visits a second got up to 336, against 94

**Cause.** The pace is kept for a name's whole set of addresses. A test showed that.

Three cures were built, and none was kept. One validator, on a simulated clock, had 1,000 names in ten seconds for a host that takes 20 a second. The stranger's 600 names list that host beside one of their own, which says 429.

| | Each name has an extra address: most visits in a second; in all | With none, and a stranger: time for the host's names |
|---|---|---|
| As it is | 266; 4,254 (95; 1,288 with none) | 54 s |
| A refused name is retried at the address that refused it alone | 149; 2,103 | 55 s |
| A name is charged to any of its addresses that has said 429 | 95; 1,275 | 633 s |
| The same, heeding only that address's own refusals | 95; 1,271 | 247 s |

The first leaves every first visit unpaced, and takes a name's other addresses from its retries. The other two let a stranger spend a host's turns on visits that never reach it. No name was rejected in any run. These were not built:

| Option | Why not |
|---|---|
| Charge the lowest address | [A stranger then sets a host's pace](stranger-sets-a-hosts-pace.md) |
| Charge the address that is dialed first, and heed only its answers | A name lists a dead address first, and falls over to the host |
| A pace for each address, where it is dialed | It would work. It is a second throttle, in each worker, beside that of the pool |

The same test found that a worker of `0c3b93c` still takes a permissive resolver's word. The changelog's steps now include the workers.

# Sites were blamed for an operator's own router or firewall

**Found by** an independent test of validation, for the firewall, and by a review of changed tests, for the router. Soon after a start, good sites got "network is unreachable" or "timed out connecting".

**Cause.** Only steady hosts showed a fault beyond the machine. The [fix for four dead sites](bug-dead-sites-make-operators-failing.md) had put a router's "network unreachable" under that rule, and changed the test that would have shown it.

**Fix, for the router.** If a site has no route, four other hosts are known, and none of the latest to pass has a route within 100 ms, the site is not blamed. The operator stays sound, since owners can arrange that.

**Tests.** `TestNoVerdictWhileTheFaultIsOurs` has its router again. `TestFourSitesBehindADeadRouterAreNoOutage`.

**Cost.** While no other network passes a challenge, an owner of five addresses can have the operators show `failing`, and give no verdict on connections that fail. No request is stopped.

**Still open: the firewall.** An operator that has reached no site sees the same whether the firewall is its own or the site's. Its reason says that it may be either. `TestKnownBugAnOperatorsOwnFirewallRefusesGoodSites` is expected to fail.

| Not taken | Why |
|---|---|
| No verdict until some site has been reached | In a quiet consortium, the first owner behind a firewall would be rejected with no reason |
| No verdict if a peer has passed the site | The request has too few yeses either way, and three missing verdicts hold up the close. A liar could cause that |

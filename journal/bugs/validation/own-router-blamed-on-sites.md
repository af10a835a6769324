# Sites were blamed for an operator's own router or firewall

**Found by** an independent test of validation, for the firewall, and by a review of changed tests, for the router. Soon after a start, good sites got "network is unreachable" or "timed out connecting".

**Cause.** Only steady hosts showed a fault beyond the machine. The [fix for four dead sites](dead-sites-make-operators-failing.md) had put a router's "network unreachable" under that rule, and changed the test that would have shown it.

**Fix, for the router.** If a site has no route, four other hosts are known, and none of the latest to pass answers, the site is not blamed. Their [silence counts too](limits-of-the-host-rules.md). The operator stays sound, since owners can arrange that.

**Tests.** `TestNoVerdictWhileTheFaultIsOurs` has its router again. `TestFourSitesBehindADeadRouterAreNoOutage`.

**Cost.** While no other network passes a challenge, an owner of five addresses can have the operators show `failing`, and give no verdict on connections that fail. No request is stopped.

**The firewall stayed open as a bug,** until [reference hosts](../../decisions/reference-hosts.md) replaced all of these rules and their tests. An operator that has reached no site sees the same whether the firewall is its own or the site's. So does one whose earlier sites have all gone silent, as owners' do when they close their ports. Only a host that is known to keep port 80 open could tell the two apart, and the policy names none. Until it has reached a site, its reason says that it may be either. That failed its test, which is now `TestAnOperatorsOwnFirewallRefusesNoGoodSite`.

| Not taken | Why |
|---|---|
| No verdict until some site has been reached | In a quiet consortium, the first owner behind a firewall would be rejected with no reason |
| No verdict if a peer has passed the site | The request has too few yeses either way, and three missing verdicts hold up the close. A liar could cause that |

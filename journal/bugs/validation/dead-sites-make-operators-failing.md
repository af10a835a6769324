# Four dead sites made all seven operators call themselves failing

**Found by** an independent test of validation. Four addresses passed http-01, and their router then answered "network unreachable". After one more request for them, all seven
operators were `failing`, the request got no verdict, and 300 good dns-01 requests waited 24 s for receipts. Four steady hosts that merely stopped did the same.

**Cause.** The canary took `ENETUNREACH` within 100 ms for this machine's own error, though a router can cause it. And it probed only the four oldest hosts, which could be one owner's.

**Fix.** Only an error of the first `connect`, before any packet has left, is the machine's own. Steady hosts count only if they are in four networks, and the eight latest
networks to pass are probed with them: one answer clears the operator. Since owners can still arrange that in a quiet consortium, it never makes the operator unsound, and so stops no request.

**Tests.** `TestOwnersWhoCloseTheirPortsAreNoOutage`, `TestOnlySteadyHostsShowAFirewall`, `TestSitesCannotMakeAnOperatorUnsound`.

**Cost.** Up to twelve connections for a probe, in place of four. An operator behind a firewall that drops port 80 goes on taking requests. It also made an operator [blame sites for its own router](own-router-blamed-on-sites.md).

**Not taken.** Never counting a refusal: an operator's own firewall that rejects would then always be blamed on the sites.

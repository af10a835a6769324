# An operator's own block on DNS over TCP was blamed on sites

**Found by** a model-run test of validation. Three firewalls let port 53 out by UDP alone. A good site with 31 TXT records was told to mend its name servers, and all three were healthy.

**Cause.** The canary's only lookup has a small answer.

**Fix.** After a lookup fails, the canary connects to four root servers by TCP, as does `doctor`. If none takes the connection and one answers by UDP, failed lookups are excused. Requests go on.

| Option | Judgement |
|---|---|
| Ask the resolver for a large answer | No zone promises one that no cache has |
| Try TCP alone | It accuses a machine that rightly has no DNS of its own, and every lab |
| **Compare TCP with UDP, if the resolver is on loopback** | Chosen |

**Tests.** `TestOnlyABlockOnDNSOverTCPAloneExcusesALookup`.

**Cost.** Up to four connections in 10 s, while lookups fail.

**A block that only the resolver meets,** by its user or its source address, got past that. So from a name's second failed lookup, the operator asks the name's own servers by TCP.
If one gives an answer of over 1,232 bytes, and the resolver cannot fetch it even with DNSSEC checks off, the failure is `serverInternal` and says so. So is a failure to connect to the resolver by TCP.
A name's server can feign this, so it uses up a try, changes no health, and never gives a pass.
The tests are `TestALargeAnswerThatOnlyTheResolverCannotFetchBlamesNoSite` and `TestAResolverThatTakesNoTCPBlamesNoSite`. It costs a few lookups, up to four connections and an eighth of the timeout for each such attempt.

**No cure.** If the operator's own connection is dropped too, and the root's servers are not, it gets the same packets as from a dead name server. The same holds for a firewall that drops one site, or all but peers:
`TestKnownBugAFirewallThatLetsOnlyPeersThroughIsBlamedOnSites` has just the set-up of a dead site, which must be refused. The reason and the ACME hints now say that the operators cannot tell (`TestSilenceIsNotSaidToBeTheSitesFault`).

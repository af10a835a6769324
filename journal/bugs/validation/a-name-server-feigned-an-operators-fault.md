# A name server could feign an operator's own fault

**Found by** a model-run test of [the fix for a block on DNS over TCP](blocked-dns-over-tcp.md). A server that fails resolvers, and gives operators a large answer by TCP, got `serverInternal` from all seven. Its request was never rejected.

**Cause.** One operator sees the same packets from such a server as behind its own firewall.

**Fix.** The front door can tell: five firewalls are not broken at once. If nobody passes a name, and five lose its answer or blame the site, both doors give `dns`, and a native request is rejected with its `failed_names`.

The first form did nothing for ACME, as a run on real processes showed: a checker sent no `serverInternal` to its door. A lost answer is now its result for the challenge.

| Option | Judgement |
|---|---|
| Fetch a large answer of the root's, as a control | The resolver's cache answers it |
| Connect from the resolver's address | It is not known, and a firewall can go by the user |
| Blame the site at three losses | Those are the three firewalls of the first bug |

A server that does this to three or four operators, and passes the rest, still leaves its own request pending. Every operator and door then sees just what it does for a good site behind those firewalls, so no rule can reject one and spare the other.

**Tests.** `TestAnAnswerThatEveryResolverLosesIsTheSitesFault`, `TestAnAnswerThatEveryResolverLosesIsNotTheCAsFault`.

**Cost.** If every operator that answers has that firewall, a good site is refused. Their logs still warn of it.

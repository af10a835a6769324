# After two minutes' outage of a zone, the shipped resolver stopped asking it

**Found by** an independent test of validation. A name server was silent for 130 s under steady requests. Its names then failed with SERVFAIL for 792 s more, and it got no query.

**Cause.** unbound bars a server whose time-out has doubled to 120 s, until its entry expires. The shipped file left `infra-host-ttl` at 900 s.

**Fix.** `infra-host-ttl: 10`. Operators must install the new file.

**Test.** `TestUnboundSoonForgetsAnOutage`, with real unbound. It lowers the 120 s to 2 s, so that the outage is short.

**Cost.** unbound relearns each server's round trip every 10 s. **Failed:** `infra-keep-probing` with a lower `infra-cache-max-rtt`, on 1.17.1.

# The proxy called `localhost` from a second address, and the web server's bans lapsed

**Found by** a model-run test of the fixes to the owner's tools. nginx believed `X-Forwarded-For` only from `192.0.0.8`, and let a banned visitor in.

**Cause.** Once there was an address from which to call `::1`, the dialer preferred that.

**Fix.** A web server on this machine is tried by IPv4 first.

**Tests.** `TestAWebServerAtBothLoopbacksIsTriedByIPv4First`.

**Cost.** One more lookup for each new connection to a name.

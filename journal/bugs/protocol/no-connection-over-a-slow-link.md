# Over a very slow link, a restarted operator never rejoined

**Found by** a model-run test with a round trip of 3.2 s, and reproduced in a unit test.

**Cause.** A connection takes three round trips, and had 5 s for all of them. An open one allows 5 s for each.

**Fix.** It has 15 s. An address that does not answer at all still fails after five, as does `doctor`'s probe.

**Tests.** `TestAConnectionIsMadeOverASlowLink`.

**Cost.** Three times as many attempts are open towards a paused peer. A stranger keeps its place among the handshakes as much longer, unless that is needed.

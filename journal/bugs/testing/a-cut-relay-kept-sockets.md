# A cut relay kept the sockets of callers that had given up

**Found by** a partition of five minutes, in which [the lab ran out of open files](../../decisions/good-orders-that-became-invalid.md). **Fixed.**

**Cause.** The lab's, and not the operators'. The relay accepted each attempt during a cut, and did not read from it until the cut ended, so it never saw the caller hang up.
With one operator cut off for 55 s, the lab's files grew from 950 to 5,700, and 4,200 of them were in `CLOSE_WAIT`. That operator's own rose by about 190 at once, and then stayed level.

**Fix.** While it is cut, the relay reads from a new connection, and drops it when its caller leaves. Through a real cut, nothing of that attempt would have arrived either.
In the same run the lab's files now stay under 1,700, with about 120 in `CLOSE_WAIT`: the connections from before the cut.

**Test.** `TestACutKeepsOnlyTheCallersThatStillWait` failed before.

**Not traced.** Operators make about eight attempts a second on each link that is cut. That is bounded, but more than their five streams and a timeout of 5 s suggest.

# A native client called seven times a second in an outage

**Cause.** With no quorum every door says "try again in a second", and a client did so at each of them, for as long as the outage lasted.

**Fix.** Once every door has been tried, the calls are spaced by a quarter of the outage so far, up to 15 s. After five minutes that grows to a minute, since the waiting crowd grows too.
A door that does not answer rests longer, and takes no turn from one that does. A door's own longer `Retry-After` is followed as before.

One owner, on a simulated clock, with three operators dead; six runs after the fix:

| Outage | Calls before | Calls now | Wait after it now |
|---|---|---|---|
| 10 s | 71 | 24 to 27 | up to 1.7 s |
| 3 minutes | 1,262 | 47 to 52 | 4 to 15 s |
| 50 minutes | 21,001 | 137 to 146 | 24 to 57 s |

**Test.** `TestAnOutageCostsFewCallsAndAShortWaitAfterIt`.

**Cost.** The wait in the last column, which was under a second. It is at most 75 s.

**Not taken.** Holding the calls until the quorum is back: every owner would keep a connection, and all would be let go in one moment.

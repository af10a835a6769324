# A throttled mirror ignored Retry-After, and never backed off

**Found by** a limiter that passed a source's tip, and gave all else 429 with `Retry-After: 30`. The mirror asked and warned once a second.

**Cause.** Each good tip cleared the source's failures, so every failure was a first. And `logclient` dropped the header, so no reader could obey it.

**Fixed.** Only a whole round of watching, or a whole fetch, clears the failures. The error carries `Retry-After`, up to ten minutes. A mirror rests the source for that long.
A search or an audit waits for it, or gives up at once if it is longer than its own time-out.

A 503 with one second is left out. Our own servers say that of a single file that they are about to have, and resting the whole source for it would slow honest copying.
The relying party's updater is unchanged, and keeps its own schedule.

**Tests.** `TestASourceIsLeftAloneForItsRetryAfter`, `TestAGoodTipDoesNotEndTheBackOff`, `TestASearchWaitsForRetryAfterOrGivesUp`, `TestAnAuditWaitsForRetryAfter`.

**Cost.** After our own 429 a mirror rests a second, where its first pause was a tenth of that.

# With a slow clock, `renew` called an expired certificate "not due" and exited with 0

**Found by** an independent test that set one process's clock back by an hour, in a lab whose certificates last 16 s. `lantern verify` with the same clock said that the certificate had expired.

**Cause.** The owner's commands and the client decided by `time.Now()` alone, while they held a signed window that contradicted it.

**Fix.** `Client.Now` is the local clock, put forward to the close of the newest window. What is due, usable and urgent goes by it, and so do a request's batch and the waits for its outcome.
A first request has no window yet. When it is refused as too old, the client fetches one from three operators, and sends a new request. A revocation does the same.

**Sibling.** `watch --follow` slept until the next close by its own clock, so it was late by the whole error. It now looks four times a period.

**Test.** `TestAWrongClock`.

**Tried, and undone.** For a fast clock, the 25 hours before a certificate is served were counted only up to the newest window. But a fast clock and an outage look the same, and in an outage
`server.pem` must still move on (`TestACertificateWaitsUntilClientsCanKnowIt`). So a run only warns. With a fast clock no request is taken, and nothing is deleted.

**Not taken.** The operators' `Date` headers would show both errors, but they are unsigned, and a proxy writes them.

## A stale operator hid the slow clock

**Found by** [a review](../../reviews/review-of-the-readers-fixes.md). A refresh ends once it has the window that the local clock expects, with every signature. A stale or lying operator has such a window, so a run that asked it first learned nothing.

**Fix.** After its first refresh, a run asks operators at random for what they have beyond that view, until three have answered (`Client.CatchUp`). At most two of those are stale or lying. A silent one has a head start of 250 ms.

| Option | Against it |
|---|---|
| `Updater.Refresh` hears three | Every relying party's refresh would triple its calls. Not built |
| Hear three first, and then refresh | The view and its lists would be fetched twice. Not built |
| **Refresh, and then hear three** | Chosen. It costs three small calls in a run |

A run with nothing due, on a simulated clock and a network without delay, 200 times each:

| Paused operators | Before: median, most | After: median, most |
|---|---|---|
| 0 | 0 s, 0 s | 2 ms, 2 ms |
| 2 | 1.5 s, 3.25 s | 2 s, 3.75 s |
| 4 | 5 s, 6 s | 5.5 s, 7 s |

**Wrong guess.** A first bound of 1 s for two paused operators failed before the fix too. The poll for a notice already gives each 1.5 s.

**Tests.** `TestAStaleOperatorDoesNotHideASlowClock` failed with "not due", with and without two more operators paused. `TestPausedOperatorsDoNotHoldUpARunWithNothingDue` holds the other side.
The planted bug `renew-believes-a-slow-clock` dropped the refreshed view, which `CatchUp` now makes up for. It moved into `Client.Learn`, where the time is put forward.

**Limit.** A run that reaches fewer than three operators waits for the silent ones to time out, and then goes by the newest window that it has.

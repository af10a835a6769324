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

**Limit.** A lying source can show an old window that suits the slow clock, with every signature, and a run that asks it first learns nothing. The next run draws its sources afresh.

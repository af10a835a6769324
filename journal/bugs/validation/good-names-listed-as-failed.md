# A rejection listed good names as failed

**Found by** a model-run test of validation. With one dead name among 60 behind a rate limit, up to 35 good ones were listed, and the manual says to drop those.

**Cause.** Any failed attempt counted, even a first request to pause. The client also counted noes that were not final.

**Fix.** A name is listed only once its own no is final, at operators and in the client.

**Tests.** `TestANoBlamesNoNameThatWouldBeTriedAgain`.

**Cost.** A refusal waits its whole moment while another name is being retried. A second bad name that needs retries shows only in the next request.

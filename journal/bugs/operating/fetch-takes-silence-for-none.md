# After an outage, `amend fetch` reported no amendments

**Found by** an independent test of the runbooks. Four operators were recovering. The fetch exited with 0 and the founding policy, and the fifth operator could not be rebuilt.

**Cause.** A recovering operator answered 503 for every record, and the reader took one 503 for "there is none".

**Fix.** An operator serves the records that it holds even while it recovers, since they prove themselves. Only 404 denies a record, and it takes three operators' denials. With fewer, the fetch prints what it proved and exits with 3.

**Tests.** `TestFetchDoesNotTakeSilenceForADenial`, `TestARecoveringOperatorServesItsAmendmentsAndDeniesNone`.

**Cost.** With fewer than three operators caught up, `amend draft` needs `--offline` or `--source`.

# The 503 of an operator that was catching up lacked `no-store`

**Found by** a model-run check of clients' records.

**Cause.** It is sent before the log's server, which sets that header.

**Fix.** It has the header.

**Tests.** `TestARecoveringOperatorServesItsAmendmentsAndDeniesNone`.

**Cost.** None.

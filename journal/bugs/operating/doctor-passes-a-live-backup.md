# `doctor` passed a live backup on which the operator could not start

**Found by** an independent test of the runbooks. A close fell within the copy, which had the decision and not its outcomes.

**Cause.** `doctor` read only the entries that exist.

**Fix.** It also reads what the last decision names, by the code that a start uses.

**Tests.** `TestFindings`.

**Cost.** `doctor` holds the last few batches' outcomes in memory for a moment.

# A limit that was raised stayed wholly spent

**Found by** a model-run test of an operator's settings. The refusal after 1,000 names said "the limit is 5000".

**Cause.** A debt is kept as time, so an hour's debt at one rate was read as an hour's at the other.

**Fix.** Each debt keeps its rate, and is scaled when a charge brings another.

**Tests.** `TestWhatWasSpentStaysSpentUnderAnotherLimit`.

**Cost.** Eight bytes for each key in debt.

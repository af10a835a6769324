# An operator that had been down was said to disagree

**Found by** an independent test of the operator's tools. It missed 40 ACME challenges of 200, and `status` warned that it went against the outcome.

**Cause.** With no result for a challenge it says no with `serverInternal`, and every no on an included request counted.

**Fix.** That no counts as no verdict.

**Tests.** `TestAnOperatorThatCouldNotTellDoesNotDisagree`.

**Cost.** An operator that answers so to everything does not show in `DISAGREES`, like one that is silent.

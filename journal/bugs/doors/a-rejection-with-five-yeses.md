# A rejection in a handover showed five yeses

**Found by** the checker, in `scenarios/ci/replace-operator.toml`.

**Cause.** A door also asks an operator that is about to join, and listed its verdict though it did not count.

**Fix.** A status has only the verdicts of the operators in force.

**Test.** `TestARejectionHasOnlyTheVerdictsOfThoseInForce`.

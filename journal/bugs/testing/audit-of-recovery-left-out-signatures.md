# The simulator no longer checked that a signature leaves only after a recovery

**Found by** a review of weakened tests.

**Cause.** With `--revoke`, seed 920060 had a recovering operator serve its own old signature, which a peer had given back. The audit was loosened for that.

**Fix.** The audit is as it was. An operator serves a signature of its own alone only once it has recovered.

**Tests.** That audit, and `TestAnOperatorServesItsLoneSignatureOnlyOnceItHasRecovered`.

**Cost.** None: the peer that gave it has it.

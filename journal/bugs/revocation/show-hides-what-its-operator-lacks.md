# `revoke show --data` left out the certificates that its operator lacked

**Found by** a model-run test of the routes. At an operator that was cut off, it counted one of four, and exited with 0.

**Cause.** It never compared the list's end with the log's.

**Fix.** It fails, and names both.

**Tests.** `TestAnOperatorThatIsBehindCountsNoDecisionShort`.

**Cost.** A signer whose operator is behind must wait, or read another's directory.

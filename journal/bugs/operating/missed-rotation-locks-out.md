# An operator that missed its own rotation was locked out after an outage

**Found by** an independent test of the runbooks. Five honest operators were up with whole disks, and published nothing until a sixth came back.

**Cause.** It showed its old peer key, which the others refuse, so none could send it the amendment. Their public logs were closed until they had recovered, which needed that operator.

**Fix.** Recovering operators serve their records, and an operator with no quorum asks the others' public interfaces for the next one.

**Tests.** `TestAnOperatorWithNoQuorumAsksForAmendments`, and the drill `TestAMissedRotationOutlastsAnOutage`.

**Cost.** One small call to each operator every five seconds, while there is no quorum.

**Not taken.** Accepting the old key. Whoever had stolen it could then answer for the operator.

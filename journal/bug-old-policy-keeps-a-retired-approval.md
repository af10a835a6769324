# With an old policy file, merging keeps an operator's retired approval and drops its good one

**Found by** an independent test of the fix that keeps approvals by new keys. `revoke submit` failed with four approvals in force, though five had been given.

**Cause.** A decision has one signature for each operator, and a merge prefers the one that the given file verifies.

**Open.** Nothing was tried. The command could learn the amendments before it merges. The runbook has the current file fetched, and that works.

**Test.** `TestKnownBugAnOldPolicyFileKeepsARetiredApproval` is expected to fail.

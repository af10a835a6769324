# With an old policy file, merging keeps an operator's retired approval and drops its good one

**Found by** an independent test of the fix that keeps approvals by new keys. `revoke submit` failed with four approvals in force, though five had been given.

**Cause.** A decision has one signature for each operator, and a merge prefers the one that the given file verifies.

**Fix.** `revoke submit` learns the amendments before it merges. `show` and `sign` need no network, and still go by the file.

**Test.** `TestSubmitKeepsTheApprovalInForceUnderAnOldPolicyFile`. **Cost.** One more round of questions, of at most 2 s.

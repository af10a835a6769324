# Submitting copies of a decision dropped an approval by new keys

**Found by** an independent test of the operator's tools. After a key rotation, five signed copies had four approvals when submitted with the founding policy file.

**Cause.** The copies are merged before the command learns the amendments, and a merge took only what the policy file could verify.

**Fix.** A merge keeps an approval that it cannot verify, unless it has another by that operator. `revoke show` then names it as by other keys.

**Test.** `TestCopiesOfADecisionMergeUnderAnOldPolicyFile`.

**Cost.** None. If an operator has signed copies with both its old and its new key, the policy file decides which is kept.

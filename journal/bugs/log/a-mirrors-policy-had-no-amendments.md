# A mirror's policy had no amendments

**Found by** a model-run test of the operator's tools. `/v1/policy` differed from the operators'.

**Cause.** It served the file that it was started with.

**Fix.** It serves its store's policy. An export keeps the founding file.

**Test.** `TestAMirrorsPolicyHasTheAmendments` failed.

**Cost.** None.

# A sound amendment record was logged as damaged

**Found by** an independent test of the operator's tools, at mirrors and operators that were away for an amendment.

**Cause.** The routine check compared the file's bytes with the copy in memory. That can come from another source, with another five signatures.

**Fix.** It checks the file as a start does.

**Test.** `TestARecordWithOtherSignaturesIsNotDamaged`. **Cost.** A few signature checks for each amendment in each round.

# A new validator excused any repeated entry

**Found by** a model's audit of tests that had been made easier.

**Cause.** `P4/entered-twice` allowed a repeat that names a new validator, since it may gain a standalone form. That also covered entries that had one.

**Fix.** The checker, which reads every scenario's record, drops the excuse if the first certificate had five honest signatures. The lab's own judge sees only the windows' signatures, and cannot tell. The other excuse stays: a liar can show its signature to one door alone, and the others are then right to enter the request again.

**Test.** `TestANewValidatorExcusesNoRepeatOfAStandaloneCertificate`.

**Cost.** None.

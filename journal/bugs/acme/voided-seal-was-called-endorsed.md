# A finalize whose seal was voided waited, and was called endorsed

**Found by** [a review](../../reviews/review-of-accounts-in-the-log.md#found-and-fixed), racing finalizes against endings at another door. It is fixed, and was in no release.

**Cause.** A refusal that came after the seal was taken for old news.

**Fix.** A request can go from sealed to opposed.

**Test.** `TestAFinalizeWhoseSealAKeyChangeVoidsIsRefusedAtOnce`.

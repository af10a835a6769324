# Retired keys still counted towards closing an account

**Found by** [a review](../../reviews/review-of-accounts-in-the-log.md#found-and-fixed), by restoring a deleted test. It is fixed, and was in no release.

**Cause.** Polls kept stances by operator number.

**Fix.** An amendment clears the polls.

**Test.** `TestOnlyKeysInForceCloseAnAccount`.

# An operator that missed a key change said a final no to the new key

**Found by** an independent test of ACME. A passer was cut off for 6 s during a key change, and 3 of 3 acknowledged orders were rejected.

**Cause.** Five operators confirm a key change, and the others copy it within a minute. Meanwhile they judged by their own copy.

**Fix.** `account.ForSigner`: before a no to a signer that the account has never had, the operator asks a quorum about the account's last known key, and follows what it learns.
The same goes for a key whose place in the chain is not known yet, which was taken for a deactivated account's.

**Tests.** `TestOperatorThatMissedKeyChangesSaysYesToTheNewKey`, `TestOperatorThatMissedOnlyTheFirstKeyChangeSaysYesToTheLastKey`.

**Cost.** Such a no takes a round trip, and is not given without a quorum. An answer is remembered for up to a minute, for that signer alone.

**Not taken.** Merging the statements in the request's proof. Revocations and native requests carry none.

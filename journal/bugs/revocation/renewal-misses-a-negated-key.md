# Renewal information called a certificate fine that verifiers refused for its negated key

**Found by** an independent test of ACME clients, after [verifiers learnt to test the negated point](../relying-parties/negated-key-stays-valid.md).

**Cause.** It compared the entry's hash of the key. **Fix.** It takes the whole key from the operator's archive of outcomes, and tests its negation too.

**Test.** `TestACertificateForAListedKeysNegatedPointIsToBeRenewed`.

**Cost.** While any key is listed, each call also reads the archive. An entry of format 1 has no record there, and is judged by its hash.

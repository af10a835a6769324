# `lantern stolen` could end without the compact forms

**Found** while looking for why its drill had failed once on a slow disk.

**Cause.** It waited for the batch of the revocations. A certificate that came after that close still had no compact form, so browsers waited for the timer.

**Fix.** It waits for the later of the two batches. **Test.** `TestStolenCommand`, with a certificate that misses the close.

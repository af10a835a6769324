# A rejected request showed "no, for now"

**Found by** an independent test of the status page, after 429s.

**Cause.** The row went by the verdict alone. **Fix.** Every no of a rejected request is shown as "no".

**Test.** `TestNoVerdictOfARejectedRequestIsForNow`. **Cost.** None. Nothing else was tried.

# A full audit passed a source that withheld signatures at `/v1/windows/N`

**Found by** an independent test of the audit: 18 of 70 signatures were withheld, and the verdict was `ok`.

**Cause.** Only views were compared for signers. **Fix.** Each live window is held to the signers that the references' tips list for it.

**Test.** `TestSignaturesWithheldFromAnOlderWindow`. **Cost.** One call for each reference's tip.

**Not taken.** Fetching each window from each reference: one slow reference would hold up the audit 336 times.

**Failed at first.** Believing the tips alone: an independent test of the fix had one make an honest mirror stale. A witness must now show the signature.

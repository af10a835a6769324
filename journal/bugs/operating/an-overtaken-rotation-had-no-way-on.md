# An overtaken rotation had no way on

**Found by** an independent test of the runbooks.

**How it showed.** Another amendment was made after step 1 of "Rotate a key". Step 2 said to draft again, and step 1 then did nothing. After removing `next.key`, step 1 named `next_keys` twice, and the operator did not start.

**Cause.** The only commands that drafted also made keys, and they are guarded against running twice.

**Fix.** The runbook has commands that draft again with the keys that step 1 made.

**Test.** `TestAnOvertakenRotationIsDraftedAgain`, which runs the runbook's text. **Cost.** 15 s of drills.

# A request that a revocation had barred was called waiting

**Found by** [the check of the promises](../../reviews/promises-checked-after-scaling.md#the-last-run): four acknowledged native requests of `hour` had no certificate at the end.

**Cause.** Each had one entry with five validators, of which the liar never signed. Three to six seconds after that entry was first seen, and before a second one,
its key was listed as compromised. So every honest endorser was right to refuse the repack. The first guess, that the door had not packed it again, was wrong.
What was wrong was the answer: every operator said "Waiting for more of the entry's validators", with no `last_chance_passed`, and would have for hours. The door kept the request as long.

**Fix.** If the key or its negation is listed, or an entry is revoked, the status of a short entry has `last_chance_passed` and the reason. The door ends a native request once three
endorsers give one of those reasons. Other final noes still do not end one that has an entry. These requests get no certificate, so a checker that expects one will still report them.

**Tests.** `TestAShortEntryThatIsBarredIsNotCalledWaiting`. The simulator had excused every barred request from its bound on progress. It now wants a final answer within 30 s,
and failed `--revoke` seeds 16 and 149 of the first 150 before the fix. The planted bug is `slices-barred-request-waits`.

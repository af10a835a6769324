# An operator that had lost its disk gave final noes about requests from before an upgrade

**Found by** the last check of the promises, in `upgrade`. An issued order was `invalid`, and a granted revocation `rejected`.

**Cause.** Both were made in batch 2, the last of the earlier release, and a slice of batch 4 took them. The archive calls a request lapsed if its last line says "waiting". An operator that neither held such a request nor found it in its index
then rejected it with no verdicts, which ACME words as "0 of 7". Each operator gave its answer less than a second before it leapt ahead, and so from an empty index.

**Fix.** An operator says "try later" while its peers' lists of held requests are on their way. While its index is behind, only a certificate or a revocation from the earlier release's data stands.

Three more were found by reading, and fixed:

- The index looked for an old request only in its lifetime's batches, though a held one can be entered later. Some batches on, its certificate was called expired.
- Such an entry was said to have had its last chance while it still waited for its close.
- A held revocation was called expired once the index had forgotten its grant. The batches' lists now answer for it. Any other revocation still becomes `expired` then.

**Tests.** `TestARequestThatTheLastListCarriedIsNotRejectedWhileItIsFetched` failed before. `TestAnIndexThatIsBehindLetsNoEarlierNoStand` and `TestAHeldRequestIsFoundThoughItWasEnteredAfterItsLifetime` are of new functions, and were not seen to fail.
The last two fixes have no test. The same scenario and seed ran once more, and broke only `P1/wrongly-revoked`, the rule of the checker's known false alarm.

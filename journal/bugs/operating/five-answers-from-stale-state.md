# Five more answers came from stale state

**Found by** a model-run comparison of every route's answers with the truth. A cut-off operator gave 200 to a rival of a recorded amendment. It served a replaced notice, and renewal information by that. An old disk served `/v1/names` and `/v1/policy`, and said `lantern_forgetful 0` until its core ran.

**Cause.** Only refusals and absences were gated, as if a signed thing could not be outdated. Health began with `forgetful` false.

**Fix.** Each passes its gate, or gives 503. An amendment or a notice is still kept, so that it spreads when the operator returns.

**Test.** `TestACutOffOperatorConfirmsNoAmendment`, `TestABoardThatMayHaveMissedANoticeSaysSo` and `TestAnOperatorVouchesForNoDiskBeforeItHasCaughtUp` failed. Renewal information was checked only by the finder's script.

**Cost.** An operator that hears too few peers serves no notice, and one that has not caught up no policy file. That was too much, and [is undone](an-outage-withheld-signed-things.md).

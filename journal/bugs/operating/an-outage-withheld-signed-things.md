# An outage withheld the notice and the policy file

**Found by** a model-run test of [an earlier fix](five-answers-from-stale-state.md). With three operators down, `/v1/notice` gave 503, and `revoke submit` exited with 1 for a notice that then stood. Once the four had restarted, `/v1/policy` gave 503 too. A cut-off operator that had not restarted served an old policy as current.

**Cause.** Each answer says two things: that this is signed, and that there is nothing later. The first proves itself, and the second needs the gate. The code gave both or neither.

**Fix.** The signed thing is always served, and says if the gate failed: `"unsure": true` beside a notice, and a first comment line in the policy file, which caches may no longer keep. Package `client` uses such a notice, and returns `ErrUnsure` with it. `revoke submit` warns, and succeeds. `amend submit --no-wait` exited with 0 when nobody had confirmed the amendment, and now exits with 3.

A model-run test of that found an operator still sure for 13 s after its cut, since a poll's answers hold that long. `/v1/notice` now passes the gate too: `TestAnOperatorThatWasJustCutOffDeniesNoNotice` failed.

**Left as it is.** Renewal information for a certificate in a notice stays 503 at an operator with no quorum. It is unsigned, a later notice can overturn it, it has no field for doubt, and that operator could renew nothing. A revoked certificate's is final, and is served.

**Tests.** `TestThePolicyIsServedInAnOutageAndSaysThatItMayBeOld`, `TestABoardThatMayHaveMissedANoticeSaysSo`, `TestANoticeFromUnsureOperatorsIsUsedAndDoubted` and `TestAnAmendmentThatMayHaveBeenKeptIsNotCalledRefused` each failed without the fix. `TestRenewalIsPutOffOnlyByADoorThatHasEveryRevocation` holds the 503.

**Cost.** `/v1/policy` and `/v1/notice` take a round of pulses, or 3 s in an outage. Earlier clients ignore `unsure`.

# The old core's stories: the line, the desk, the rations and the validator

| Old test | Now |
|---|---|
| `TestReceiptWaitsForTheVerdicts`, `TestRevocationsReceiptWaitsToo`, `TestWithheldReceiptIsGivenByADoorThatTakesNoMore` | `TestACallWaitsForTheVerdicts`. Revocations take the same path, in `TestSimulation` |
| `TestReceiptOutlivesACallThatIsCancelled` | `TestARequestOutlivesACallThatIsCancelled` |
| `TestRequestThatIsBeingCheckedGetsNoSecondParcel`, `TestRequestInAParcelWaitsOnceForItsOtherReceipt` | `TestOneCheckAnswersEveryDoor`, `TestACertificateOfAnotherDoorNeedsNoTurnAndNoCheck` |
| `TestReceiptsThatNobodyCollectsAreBounded` | A door keeps no receipt. `TestFailingRequestsMakeWayAtAFullDoor` and `TestThreeFinalNoesReject` bound what it does keep |
| `TestOnlyADoorThatHearsVerdictsKeepsItsCallers` | `TestADoorThatIsCutOffSendsItsCallersElsewhere` |
| `TestKnownBugARequestIsPutOffForItsCallsOtherReceipts` | Passes, as `TestARequestIsNotPutOffForItsCallsOtherCertificates` |
| `TestBothDoorsShareTheSocketsByStanding` | The same, but in one line four sources get a turn each, where the two doors alternated |
| `TestHoldsFollowTheNamesThatStart`, `TestImpairedOperatorHoldsLittle` | `TestRoomForChallengesFollowsTheirStarts`, `TestFloor` |
| `TestFloorFollowsTheTimeThatARequestHas` | `TestShortLivedRequestsHaveTurnsAsOthersFinish` |
| `TestHoldsFollowTheFifthValidator` | `TestNamesLagUntilAnotherIsPrompt` |
| `TestOneDoorCannotTakeAllTheRoom`, `TestNamesWithoutVerdictsAreCapped` | `TestLyingDoorTakesOnlyItsOwnRoomForChallenges`, `TestALiarTakesOnlyItsOwnBudget` |
| `TestLyingDoorsSilentSitesCloseNoOtherDoor` | The same, in `desk` |
| `TestAnOperatorHoldsOnlyWhatItCanApprove`, `TestADoorThatHasSpentItsShareGetsOnlyRevocationsHeld` | `TestAnOperatorTellsOfRoomOnlyForWhatItCanPass`, `TestADoorPaysForTheEvidenceOfWhatItNeverPacks` |
| `TestADoorSharesOutNoMoreThanItsQuota` | `TestADoorCannotFillABatch`, `TestAFullBatchGivesNoTurns` |
| `TestPaceOutlastsARestInAFullBatch` | Not replayed. After a rest in a full batch, the line starts again from its floor |
| `TestLateHoldNeedsTimeOrVerdicts`, `TestWhatOthersHoldIsValidatedAndPaidFor`, `TestWhatOnlyLiarsHoldHasASmallShareOfItsOwn` | Cannot happen: nothing is held, and every ask and parcel has a known door |
| `TestRecheckingCAA`, `TestYield`, `TestAPrimeModulusIsRefusedWhateverOthersSay` | Cannot happen: a yes is never renewed, nothing gives way, and a validator hears nothing of the others |
| `TestSlowRequestNearItsEndHasItsNamesCheckedTogether` | No close ends a request. `TestASlowRequestTakesTwoTimeOutsHoweverManyItsNames` |
| The tests of cohorts | `TestGroupsTakeTurnsAndThenTheirAccounts`, `TestQueuesAtTargetsLeaveTurnsToArrivals`, `TestFreshNamesDoNotKeepARetryFromItsTurn` |

## Tests and scenarios that were changed

The first two failed as they were, on four busy cores: [the numbers](../decisions/native-on-slices.md#what-failed). They ask for less speed now, and the same promises.
The originals are kept as `short-overload` and `starved-burst`, and [can still fail](../decisions/what-slices-cost.md).

| What | Change | Why |
|---|---|---|
| `ci/overload` | A period of 8 s and 4 s of patience, for 4 and 2. Capacity, load and both counts are halved | Still six times too much, and batches nine tenths full. At the old size the lab's own name server starved |
| `ci/idle-burst` | A quarter of a core, as in the full scenario, for a tenth | At a tenth it issued 221, and a machine half as fast might issue none |
| The lab's judge | Where a scenario allows refusals, a request that expires after its turn counts as refused | Nothing is promised before the acknowledgement. It was a violation only since the switch, and `throttled-host` had one in 3,600 |
| `TestObtainCarriesOn`, `TestRequestThatExpiresWhileItIsChecked`, the door's test of dates | A request lasts one batch more | A door takes it until its lifetime ends |
| `TestWeakKeysAreRefused` | `Vouch` is not given the prime modulus | Its caller makes the slow test, with `CheckKey`, which the test still covers |

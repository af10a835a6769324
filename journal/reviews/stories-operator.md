# The operator's tests, replayed against slices

## Tests that went with the old core

| Test | Now |
|---|---|
| `TestOnlyWhatIsEarlyGoesBeforeTheSync` | The order is `slicedriver.Apply`'s, which the simulator runs with power cuts. On real files: `TestAllComeBackFromAPowerCut`, `ci/crash-all` |
| `TestLiarsDetailsLeaveMemory`, `TestALongListIsStagedInParts`, `TestAnOwnerGetsTheVerdictsThatAreOnlyOnDisk`, `TestPruneWaitsForTheArchive` | Cannot happen: a rejection is not agreed state, and no outcome list is made |
| `TestAStartReadsOnlyWhatIsLiveAndHidesNoDamage`, `BenchmarkRestart` | A start now reads the whole write-ahead log, which has about 100 slices, so no damage can hide in it. `wal`'s fault tests cover the reading |
| `TestRunningOutOfFilesIsNotTakenForDamage` | The old driver called every failure of a start damage, unless it was the system's. Now only `wal` says `ErrDamaged`, and any other error is tried again. Not replayed |
| `TestAStartPassesOverAParcelOfANewcomerThatItDoesNotKnow` | `slicer.Restore` reads amendments before parcels. Not replayed here; the simulator restarts operators across amendments |
| `TestOnlyTheNamedProofsAreChecked` | Every proof of a parcel is checked: `TestAnEndorserChecksTheProofTheRulesAndTheRation` |
| `TestAKeyWithNoRoomHoldsUpNoOtherRevocation`, `TestARevocationByAChallengeHasParcelsOfItsOwn` | Cannot happen: a parcel was held whole, and is now endorsed request by request |
| `TestDoorRestsAndGivesWayOnlyIfItHasNoCoreToLeave` | `TestDoorRestsOnlyIfItHasNoCoreToLeave`, and `TestSigningDoesNotWaitForTheCoresThatClientsUse` in place of giving way |
| `TestARequestIsReadBackAloneAndNeverDamaged` | Requests are read from the origins, always under a checksum: `TestDamageIsNamedAndMended` |
| `TestWhatAFloodedListCannotTellIsForgotten` | Its code is in package `upgrade`. `acme.ErrForgotten` is gone |
| `TestNothingIsPendingAtANodeThatTheLogHasPassed` | `TestAnOperatorThatIsCutOffRulesNothingOut`, `TestARequestIsUnknownOnlyAfterTheBarrier` |
| `TestOnePeerQueuesOnlySoManyBytes`, `TestOnlyWellSignedMessagesReachTheNode`, `TestTheCertificateIsOfAnEntryWithAStandaloneForm` | The same, in `slicehost` |

## Tests that changed

| Test | Change | Why |
|---|---|---|
| `TestAHostRefusesAnIndexThatIsBehindItsCore` | `TestFetchingTheIndexAgainForgetsNoPromise` demands that it takes no part until the index is whole | The index now heals: [the design](../decisions/operator-around-slices.md) |
| `TestTheNodeIsToldWhyNoYesCanFollow`, `TestAnOperatorWithoutItsKeysInForceIsFailing` | One missing list is enough, where it took two | The tally used to read the newest list. Now the endorser does |
| `TestAnACMEURLThatCAACannotNameStopsTheStart` | The case of a policy with `instant` is gone | Such a policy is now issued under |
| `TestFloodOfStatusCallsShutsNobodyOut` | The 2 s count from when another door served an owner who began at the same moment. The flood's 1,000 IDs all have certificates now, which cost more to answer. Ten owners, where it was as many as fitted in 10 s | An acknowledgement now waits for a tick. The 2 s also ran on the wall clock, beside 800 callers in the test's own process, so any stall failed it |
| `TestMissingFoldersComeBack` | A lifetime of 30 s, and two more folders are removed | Its request lived for 2 to 3 s, so a stall ended it. The drills' `submit` also orders again if a request has expired. Both causes are from reading the tests: neither failure on the slow machine left details |
| `TestCrowdsAtTheListeners`, `TestADoorThatHasHadItsShareOfThreeDisksOnlyRevokes` | Lifetimes of a minute | The same |
| `TestDamageIsNamedAndMended` | It damages `requests/` in place of `outcomes/` | That is where the request now is |
| `TestOutcomeOutlivesAnOutageAndALostDisk` | Only the certificate must be alike everywhere afterwards | A rejection is kept only by its door |
| `TestCAAIsCheckedAgainAfterALongOutage` | What was acknowledged before the outage has its compact form after it, and a renewal meets the new CAA record | No request is acknowledged and not yet issued. The age of a pass is `verdict.MaxAge`, with its own test |

## Scenarios

`crash-all`, `crash-one`, `power-cuts`, `full-disk`, `full-folders`, `lost-disks`, `forgetful` and `rolling-restart` of `scenarios/ci` passed with the checker, with
their loads, faults and bounds as they were: one run each, at about 0c4bd1b4, on four shared cores. Every good request was issued. The median wait was from 0.25 s to 1.3 s, and
the longest 17 s, in `lost-disks`. In a second round `lost-disks` [failed](../bugs/doors/absent-owners-held-up-new-orders.md), and the others passed. The two at full size were not run.

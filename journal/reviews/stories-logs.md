# The stories of revocation and the page, on slices

The tests of `operator/revoke` and `cli/decision` now run on real slices and origins. Those not listed keep their story and their checks.

| Test | Now | Why |
|---|---|---|
| `TestRevocationIsPendingUntilItsBatchesAreOut`, `TestEveryCertificateOfAKeyThatIsToBeListedIsPending` | `TestAnEntryOfTheOpenBatchCanBeRevoked`, `TestAKeyIsRefusedFromTheSliceThatListsIt` | An acknowledged revocation is granted, so renewal is due at once |
| `TestAnOlderRevocationDoesNotShortenANewerOnesMark` | Cannot happen | There are no marks |
| `TestWhoMayRevoke`: renewing a yes | Cannot happen | No verdict is carried or renewed |
| The same, and `TestAnAccountRevokesLongAfterItsOutcomeWasOwed`: no origin is refused | It is judged by the record, and a thief is refused | [A bug](../bugs/revocation/lost-records-block-a-revocation.md) |
| `TestAListedKeyIsRefusedForEver`: no yes without the lists | `verdict.Decide` says "not yet" without its index, in that package's tests | The endorsement has the last word on a key |
| `TestARevocationNamesEveryOldEntry` | Itself in format 3, `TestACertificateOfFormat1IsRevokedByItsKey`, `TestACertificateOfFormat2IsRevokedByItsAccount` | Format 1 no longer waits for an upgrade: every next batch has a list |
| `TestAnEntryOfTheOpenBatchIsNotDenied` | `TestAnEntryOfASliceOnItsWayIsNotDenied` | It also wants the yes once the slice has come |
| `TestWhatADecisionLeavesOverIsRevoked` | Stricter: before the next window. Also `TestWhatADecisionLeavesOfFormat2IsRevoked` | |
| `TestASecondEntryOfARequestIsNoRenewal` | Itself, and `TestADraftHasTheSecondEntriesOfFormat2`. The mending is `TestASweepHasADamagedListFetchedAgain` | |
| `TestALaterNoticeReplacesOneThatStartsAfterIt`: a downgrade | Cannot happen | There is none |
| `TestReceiptsAreNotCalledSafeWhileBatchesRejectThem` | `TestNoRequestIsCalledSafeWhileIssuanceHasStopped` | A receipt cannot be rejected |
| `TestEvidenceGoesByTheKeysOfItsBatch` | The same, with the error's new words | |
| The scenario `revoke` | Stricter: in the batch of its receipt, and not the next. A listed key's negation must be listed too | |

`replace-operator`, `mirrors` and `window-roll` are unchanged, but for a lie's name. The first found two faults of a handover: a door that had left said `processing`, and a rejection showed five yeses.

# What became of the known bugs of dae14858

25 tests named `TestKnownBug…` are gone since that release, with no test of the same name. A model that removed none of them matched each with its row in that release's known issues, the commit that removed it, and today's tests.
It read the successors only where their names left doubt. Names here lack `TestKnownBug` and `Test`.

## The story passes (13)

| Was | Is |
|---|---|
| AFormerKeyReadsAPendingOrderAtADoorThatIsCutOff | AFormerKeyReadsNoOrderAtADoorThatIsCutOff |
| AKeptDirectoryDiesWithItsDoor | AKeptDirectoryOutlivesItsDoor |
| AKeyChangeThatTookEffectGetsBadNonceFromTheNextCore | AKeyChangeThatTookEffectGets200FromTheNextCore |
| AListedRSAKeyLeavesItsUsualFormFree | AListedRSAKeyBarsItsUsualForm |
| ARestoredDoorWithNoQuorumShowsADeactivatedAuthorizationAsValid | ARestoredDoorWithNoQuorumShowsNoOlderOrder |
| ARunThatAddsADomainAndFailsForgetsItsPlace | ARunThatAddsADomainAndFailsKeepsAPlace |
| AnOldRevocationThatOnlyTwoPeersKeptIsExpired | AGrantOutlastsTheHorizon, ARebuiltOperatorCopiesTheGrantsThoughAnyWriteFails |
| AnOutageThatOutlastsItsRequestLeavesAnOrderShort | AnOrderIsMendedAfterAnOutageThatOutlastsItsLifetime. One of over 7¾ hours still does: KnownBugAnOutageThatOutlastsItsChecksLeavesAnOrderShort |
| DehydratedIsLostBehindAWorkerAfterHalfAMinute | DehydratedOutwaitsADoorThatCatchesUpBehindAWorker |
| EntriesThatTwoOperatorsFailToServeLookPruned | NoCountOfClaimsHasEntriesCalledPrunedOrStopsAnExport |
| EveryAccountCountsAsResidentMemory | AccountsDoNotCountAsResidentMemory |
| TwoLiarsChooseAProblemsType | AProblemIsCompoundUnlessThreeAgreeOnItsType |
| WithASeatEmptyTwoNoesLeaveARequestPending | WithASeatEmptyADoorWaitsForTheThirdNo, which ends in a rejection |

## It can no longer happen (7)

| Was | What went | The nearest test |
|---|---|---|
| AFailureThatOnlyTwoPeersSawIsPendingAtARestoredDoor | A restored door forgets its open orders, and asks no peer how they ended | ARestoredDoorCallsNoReadyOrderPending, AnAuthorizationsEndIsToldOnlyOnceFiveStoreItsCommit |
| AFloodAtItsOwnDoorCrowdsOutAReminder | Reminders | ADeactivationOutlastsARestoreWhileTwoThatStoredItAreDown |
| ARevokedOrderThatSplitsThreeToTwoWaitsForTheRest | The vote on whether a revocation came first. Such an order says that it is revoked, and is `processing` only while it is short | AnOrderThatIsRevokedWhileShortSaysSoUntilItExpires |
| ARevokedOrderTurnsValidOnceFiveDisksLackItsFailure | The same: revocation fails no order | NoStatusOfARevokedOrderIsTakenBack |
| TwoFailedChangesWaitForFiveThatPromisedTheLesser | Promises. A slice orders key changes | The drill OneOfSevenRivalChangesStands |
| The65thMirrorOfAChainCallsMissingEntriesPruned | The count of hops | AMirrorOfAMirrorGetsWhatThatOneDidNotHold |
| AnOperatorWithNoLogWaitsForRestartedPeersOfTheLastRelease | This release talks to no earlier one | None is needed |

## It still happens (5)

| Was | Why | Test |
|---|---|---|
| AnOrdersURLDiesWithItsDoor | An order stays at its door. Only a removed operator's name can be taken over | **It had none that showed the loss.** KnownBugAnOpenOrderDiesWithItsDoor is new |
| ARedirectToTheVisitorsOwnMachineIsRewritten | It has the bytes of a web server's redirect to itself. The owner can turn the rewriting off | AnOwnerCanKeepARedirectToTheVisitorsOwnMachine |
| ARestoredDoorTakesASecondReplacement | No door can tell whether another's order got its certificate. The threat model has it | ARestoredDoorSaysThatItsListsAreIncomplete expects it |
| AnOrderWithNoEntryIsUnknownOnceAllDisksAreLost | Nothing is left of it, and the 404 says so. The threat model has it | AnOrderWithNoEntryIsGoneForGoodOnceAllDisksAreLost expects it |
| OneDoorRejectsWhatAnotherIssues | Liars can answer two doors differently. A rejection now says that it holds only so far | OneDoorsRejectionDoesNotBindAnother expects it |

The last four have no cure, and their answers are true, so an ordinary test pins each.

## Known issues that had no such test

| Issue | Now |
|---|---|
| A front door that stays down loses its open orders | KnownBugAnOpenOrderDiesWithItsDoor |
| A disk that takes no writes | KnownBugAnOrderIsLostAtADoorWhoseDiskStaysFull |
| A front door that is catching up | KnownBugAnOrderIsLostAtADoorThatTakesMinutesToCatchUp |
| One 404 costs an order of one name an operator | KnownBugOne404CostsAnOrderOfOneNameThatOperator |
| A halt with no line in the audit trail | [Fixed](../decisions/halting.md) |
| A drill of `revoke --compromised` failed once | No test can show it, since [it has never failed again](../bugs/owners/no-search-between-the-first-close-and-its-window.md) |

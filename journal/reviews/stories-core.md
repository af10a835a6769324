# The old core's stories, replayed against slices

Packages `node`, `lane` and `tally`, their simulator and their liar had about 150 tests and 155 planted bugs. Each row is a story that some of them told, and where it is told now.
Tests with no package are in `protocol/slicer`. "Simulation" means that the auditor of `lab/slicesim` checks it in every run.

## Replayed

| Story | Old tests and planted bugs | Now |
|---|---|---|
| A head is signed once, and only after its record and entries are synced | `TestSignsNothingThatContradictsItsRecord`, `TestTheKeyIsAskedOnlyAfterTheRecord`, `signs-twice`, `key-before-sync`, `sign-before-staging`, `revocation-not-staged` | Every test's `sign`; simulation |
| A power cut at each step | `TestPowerCutAtEachStepOfAClose` | Simulation's traps; `crash-one`, `crash-all` |
| No close is early, and a slow clock stops none | `sign-before-close`, `liar-sets-the-time`, `TestASlowClockHoldsASignatureBack…`, `TestACutsFormatAndTimeAreNotTheLiars` | `TestWhichTimesAVoterTakes`, `TestALeaderWithASlowClockStillLeads` |
| A quorum computes another head | `TestStopsWhenAQuorumComputedAnotherWindow` | `TestACoreStopsWhenAQuorumComputedAnotherHead` |
| A fork is evidence | `TestAForkIsKeptAsEvidenceAndNotFollowed`, `TestTooManyLiarsAreCaughtAndReplay` | The first; planted `small-vote-quorum` shows that the auditor sees a fork |
| Locks keep a hidden decision, and outlast lost data | `TestLocksKeepAHiddenDecision`, `TestThirdOperatorLosesThePrevotesOfItsLock`, `TestFifthOperatorLosesTheDataOfItsReport` | Simulation's "hidden decision" and "empty disk, with the only copy"; `TestALockOutlastsAnOutage`, `TestPrevotesOutlastAnOutageWithoutTheirLeader` |
| Nothing before recovery | `no-recovery`, `recovering-peers-make-a-quorum` | `TestNothingIsSaidBeforeRecoveryEnds`, `TestALostDiskGetsItsVotesBack` |
| A lost disk with a bare quorum delays no owner (was a known issue) | `TestALostDiskAndABareQuorum…`, `TestKnownBugALostDiskDelaysAReceipt…`, `TestADeadEnd…` | `TestALostDiskGetsItsVotesBack`, which ends with the certificate |
| Handovers | The six of `sim/handover_test.go`, and `handover-open-on-old-quorum`, `leaver-waits-for-newcomer`, `recovery-waits-for-newcomers` | Five under their names in `handover_test.go`. For a newcomer's parcel at a restart: it is stored only in the batch in which its door serves, and simulation with `--amend` fails on any start that cannot read its log |
| A restart in a handover waits for the newcomer | `TestKnownBugARestartInAHandoverWaitsForTheNewcomer` | The same test. **It is still a known issue** |
| A departing signer's entry is made twice (was a known issue) | `TestAnEntryThatADepartingOperatorSignedIsNotMadeAgain` | The same, and it passes |
| Amendments: one at a time, no rival chain, none skipped | `TestOneAmendmentAtATime`, `TestNewcomersMustSign…`, `TestTakesNoChainThatRivalsItsPolicy`, `TestSkipsToNoWindow…`, `TestDecidesNoWindow…`, `peers-not-taught` | `TestAChainThatRivalsThePolicyIsNotFollowed`, `TestAnOperatorThatMissedAmendments…`, `TestAHeadOfAPastBatchIsNoTarget`, apply's `TestANewcomerCountsAsAbsent…`; simulation |
| Retired keys count for nothing | `TestNoReceiptOnKeysThatEnd`, `TestNewKeysBuildOnNoYesOfTheOld`, `old-keys-*`, `evicted-verdicts-*` | seal's `TestOnlyTheKeysOfTheParcelsBatchCount`, `TestANewKeyDoesNotCompleteAnEntryOfTheOld`, message's `TestRetiredKeysVoteInNone…` |
| No liar breaks an acknowledgement: by forks, noes, late or backdated yeses, or an outage (three were known issues) | `node/backing_test.go`, `sim/backing_test.go`, `TestKnownBugALongOutageRejects…`, `TestKnownBugABackdatedYes…`, `TestKnownBugANoThatIsTakenBack…`, `receipt-on-*` | The acknowledgement is a signed slice. `TestAnAcknowledgedRequestOutlastsAnyOutage`; simulation checks each against the log. Native's door keeps an operator's first answer |
| No entry rests on an old check | `tally/age_test.go`, `node/aging_test.go`, `TestALongOutageAgesEveryYes` | `TestNoEntryIsMadeEightHoursAfterItsChecks`, `TestAnEndorserWithAWrongClockIsNotCounted`. A slice under a lock is still finished as it stands: `TestALockOutlastsAnOutage` |
| A stranded entry is made again, and a sixth passer is a spare | `entry-looked-at-once` | `TestASixthPassMendsAShortEntry`, `TestARepackWaitsForASlowSixthPasser` |
| Five yeses, each with a good proof | `TestAgainstNaiveTally`, `TestHoldsNoParcelWithABadProof`, `TestBrokenCopyDoesNotHideTheOwners` | The simulation's second statement of the rule; its liars pack honest requests with forged proofs |
| A revocation covers every entry, and a listed key gets none | `tally/revoke_test.go`, `TestRevocations` | apply's `TestARevocationCoversEveryEntryOfItsRequest` and `TestAListedKeyBarsItsNegationToo`; `--revoke` |
| Liars cannot fill memory or a batch (was a known issue) | `TestFloods`, `TestALiarHasOnlySoMuchWritten`, `TestALaneOfTinyParcelsFitsItsMemory`, `TestKnownBugEachReportedFork…`, `TestJunkThatOnlyALiarHolds…` | `TestTwoLiarsTakeBoundedMemory`, `TestOneDoorsParcelsTakeABudgetAndLapse`, `TestAParcelWithNoYesIsNotStored`; `scenarios/fill-memory.toml` |
| No liar stops a fetch, or multiplies one | `node/fetch_test.go`, `repair_test.go`, `false_cost_test.go` | `TestALiarCannotKeepAnOperatorFromCatchingUp`, `TestOneWantCannotHave…`, `TestALeaderCannotHaveAllFetch…`. A want lasts only while a seal names it, and endorsers sign the parcel's size |
| A door has a quorum's room, sockets and disk | `TestDoorHasTheRoomOfAQuorum`, `…TheSocketsOfAQuorum`, `TestADoorSharesOutWhatAQuorumHasLeft` | `TestADoorHasTheRoomAndTheDiskOfAQuorum` |
| A failing disk is not counted on; silence is no disagreement | `TestAnOperatorThatCanStoreNoYes…`, `TestAnOperatorThatCouldNotTell…` | `TestASummaryDescribesEachPeer` |
| Outages, and operators that flap | `TestOutages`, `TestAnOperatorThatKeepsRestarting…` | `--outage`; `TestAnOrderEndsAfterALongOutage`, `TestLeadersThatAreDownCostNoTimeout` |
| Each lie is told | `liar/liar_test.go` | liar's `TestEachLieShowsInWhatPeersGet` |

## Cannot happen

| Old tests and planted bugs | Why |
|---|---|
| `patience_test.go`, `close_test.go`, `sim/leaving_test.go`, `*-patience`, `*-budget`, `report-*`, `close-waits-*` | A close is an empty slice, and waits for no verdict. An order whose fifth passer leaves before it has an entry was never acknowledged |
| `forks_test.go`, `disown_test.go`, `lane/pool_test.go`, `longer-fork-is-reported`, `echo-*` | There is no chain of verdicts to fork. An endorsement stands alone |
| Carried and renewed yeses, `rehearsal_test.go`, `abridge_test.go`, shelved parcels | A yes lasts a minute. There is no outcome list, and no batch is computed at once |
| `follow_test.go` (scouts), `sifting_test.go`, and the rules for holds in `admission_test.go` and `pay_test.go` | Nothing is held. What is left of room and rations is in `protocol/native` and `operator/desk` |

## Not replayed

- `--load` gave checks a cost, and tested the line's fairness. The new simulation has no line. `protocol/line`'s tests and the scenarios `overload` and `room-liars` remain.
- The old storm could put a bad byte in the write-ahead log, and break a resolver. Package `wal`'s tests and `bad-network` remain.

## Tests that changed

| Test | Change | Why |
|---|---|---|
| Scenarios | The lie `fork-lane` is `split-verdicts`, and the step `reported` is `endorsed` | There are no lanes or reports |
| The lie `withhold` | Half the peers get its parcels, and not one | A parcel that only one has is never sealed |
| agree's timeouts | 1, 1, 2, 3 and 4 s | Only those of slices are left |
| `TestARequestIsNotRejectedByAnIndexWithAGap` | Expects `Forgotten`, and not silence | [The silence was a bug](../bugs/protocol/leapt-request-gets-no-answer.md) |
| The check before each signature | The entries may be in the decision's record, and not yet in the log | [Signing beside the stores](../decisions/signing-beside-the-stores.md) |

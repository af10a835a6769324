# What became of the tests of lanes, the tally and the upgrades

## The tally and lanes

| Test | Its story now |
|---|---|
| `TestAYesCountsForEightHours`, `TestACarriedYesDoesNotOutlastItsEightHours` | `TestNoEntryIsMadeEightHoursAfterItsChecks`; for a stored yes, `TestAYesIsNotTakenOverIfItIsOldOrItsKeyIs` |
| `TestOneAmendmentAtATime`, `TestNewcomersMustSignBeforeMoreJoin` | A closing slice has room for one. `TestProposalsThatNobodyMayVoteFor`, `TestANewcomerCountsAsAbsentUntilAProofOfItsSignature` |
| `TestNoAmendmentThatNeedsSlicesIsRecorded` | Every batch is now of format 3 |
| `TestAnEntryThatADepartingOperatorSignedIsNotMadeAgain` | An endorser refuses a request with a complete entry: `TestWhatAYesNeeds`; for format 2, `TestWhatIsOwed` |
| `TestARevocationNeedsAQuorumAndFormat2`, `TestARevocationCoversLaterEntries`, `TestTheOriginLeadsToAnEntryThatTheOwnerNeverSaw` | `TestARevocationCoversEveryEntryOfItsRequest`, `TestARevocationIsGrantedAndBarsItsRequest`, `TestEarlierEntriesAreARequestsEntries` |
| `TestAListedKeyGetsNoEntry` | `TestAListedKeyBarsItsNegationToo` |
| `TestAgainstNaiveTally` | `TestAnEntryNamesThoseWhoSaidYes`, `TestWhenAYesCounts`, and the simulator's checks |
| `TestAnOperatorThatCouldNotTellDoesNotDisagree` | Lists are no longer scored |
| Rehearsals, abridged lists, shelved parcels, repeated noes, junk that only a liar holds | Cannot happen: only what five have passed is agreed state |
| Cuts, the pool, forks of lanes, trails, the table, packing | Cannot happen: nothing takes a lane from a peer. A stored one is only a list of holds and verdicts |

## The archive and `doctor`

| Test | Its story now |
|---|---|
| `TestWriteAheadLogKeepsABackdatedParcelUntilItsLastList` | The earlier log is never pruned, and goes whole: `TestWriteAheadLogIsKeptUntilTheListIsStored` |
| `TestAListThatLeavesRequestsOutBarsTheWayBack`, `TestKnownBugTheSecondReleaseCannotTakeAFloodedList` | No list is written before the pledge, and no earlier release runs after it |
| `TestAFloodedListOutlivesItsDeletionByAnEarlierRelease` | Kept. The test makes the spare name, which this release only reads |
| `doctor` on a decision without its outcomes | No longer damage: the archive fetches the list. `doctor` now checks the index and what the upgrade keeps |
| `TestACredulousWorkerFailsItsCore` | An earlier worker cannot connect |

## The drills

All are now parts of `TestUpgrade`, five at a time, and wait for conditions. The lab's load no longer speaks to earlier releases, so they follow some twenty requests by name and not hundreds by the judge.
They pass on two cores with all processes stopped for 1 to 6 s every 2 to 10 s. With stops of 3 to 12 s, longer than their period, 8 of 27 failed: six for [a bug](../bugs/upgrades/an-emptied-operator-has-no-reasons.md), and two while the release still ran.
None lost a good request. Since then a failed validation under the release is tried again, and a reason is wanted of a quorum and not of each operator: one that returns after the rejection cannot check the site.

| Drill | Its story now |
|---|---|
| One by one, and by power cuts, under load | Releases no longer mix. "One is late" and "two are late" cut the power before the upgrade and twice in it, from each release |
| A power cut at each step of a close | "A close that is locked" and "a close that is decided"; every other mix of votes is in the simulation and the model |
| An old certificate is revoked; a deactivated account; the old release refuses the directory; a key signs for one log only | In "one is late" |
| A window that the release missed is signed | In "a short entry" |
| A damaged `log/format` | Left to the tests of `logstore` |
| Revocation by authorizations while five have not upgraded; going back after issuing; `downgrade` | Cannot happen. Each release's drill goes back before a pledge |
| A handover that is stuck | Kept. It no longer asserts that the release is stuck, which needed a kill within one period |
| Accounts that are stuck | Dropped: making them needs the second release's peer protocol. The accounts' own tests still play that liar |
| `TestTheReleasesDisks` | The same disks, locked on a batch. It now wants them refused and untouched |

# Review of accounts in the log

Someone who wrote none of it read [endings](../decisions/endings-in-slices.md), [accounts and the import](../decisions/accounts-from-the-log.md), and then tried them on real processes.
No fault was found in `apply`, the verdicts or the table. Four were found around them, and all four were new in this release.

## Found and fixed

| What happened | Cause | Fix | Test |
|---|---|---|---|
| After the upgrade, a door that had been down for a key change obeyed the former key until the import reached it, and refused the present one. That key rewrote the contacts at all seven, for good | The last release copied endings before it served. The lease covers only the log | Until five operators say that they have imported everything, a door asks five about each signer's key | `TestADoorThatMissedAnOldEndingObeysNoFormerKey` |
| A finalize whose seal an ending had voided was held for 25 s, and then told that five operators had endorsed it: 6 of 24 races | Three layers took "opposed" after "sealed" for old news | `Stage.Follows` | `TestAFinalizeWhoseSealAKeyChangeVoidsIsRefusedAtOnce` |
| Two stolen keys' word that an account was closed outlived their replacement, so one later liar could close it | Polls kept stances by operator number. The test of this had been deleted | An amendment clears the polls | `TestOnlyKeysInForceCloseAnAccount` |
| A door whose clock was half an hour ahead failed a change of contacts, and kept it. That hid later, confirmed changes there, and would have replaced them everywhere once its date came | A door checked the date only by the clock that had made it | Pages carry the sender's clock, and a door refuses what three peers would | `TestADoorWhoseClockIsAheadStoresNoContacts` |

For the first, two other cures were weighed. To hold every account until the import is done would let one stalled ending stop the CA. To guard only the contacts would have left the former key its orders.
The poll costs a signer's first call 200 ms, and only during the import, or in the first moment after a start. If three operators' imports stall, that cost stays.

## The authors' doubts

| Doubt | Finding |
|---|---|
| Held requests skip the signer check | Sound. A door's false claim that a request was held gets "not yet". One that is not settled gets the account fact, from a table that is no older than its endorsement's slice |
| Only the account fact checks a proof's key changes | Sound. It needs the signer to be the account's present key, whatever path the proof took, and `apply` voids by that signer |
| `Operator.Endings()` can be stale | Every signed call passes the gate first. An endorser's stale yes is voided. The gap was in the old endings, above |
| 550 addresses can use up a door's key changes | The arithmetic holds. It was not staged |

## Replaced tests

`TestNoYesOutlastsItsAccount` is stricter than `TestYesesOutlastAnAccountByMinutesAtMost`, which stays as `TestYesesLapseWithinMinutes`. `examine_test.go` only gained fields.
Of about fifty tests that the switch deleted, ten were read in full, and the rest by name. Most were of the broadcast, which is gone. These have no successor as strict:

| Test | Now |
|---|---|
| `TestOnlyKeysInForceCloseAnAccount` | Restored, and it failed: see above |
| `TestAnOrderOutlastsACutBeforeItsChallenge`, `TestADoorThatIsCatchingUpTakesOrdersAndHasThemWaitAtTheirChallenges` | Weaker, by [a decision](../decisions/accounts-from-the-log.md#the-gate): only three stock clients outlast a long cut |
| `TestALiarThatRegistersTheNewKeyStopsNoChange` | It holds for the log. A liar that has seen a new key can register it, and a later try with that key gets 409 |
| `TestARecordOfAnEarlierReleaseIsRead` | Only the upgrade drills read the layouts before `dae14858` |

## Tried, with no other fault

Clients recorded every answer. After each 200 for an ending, the old key was tried at once at every door.

| Run | What it had |
|---|---|
| Soaks, with and without `instant` | Rival changes and deactivations, two accounts for one key, RSA keys, contacts, revocations, and a change between each two steps of an order. Two operators at a time, and briefly more, were killed, paused, cut off, or given an old or empty disk, or an old, newer, missing or damaged `endings/` |
| The import from all six releases | Chains, RSA keys and deactivations, with a thief at the door. Some runs had operators that had missed the changes, and others late. From `dae14858`, all seven were then rebuilt in turn |
| An import after a crash | `dae14858` was killed amid 66 changes, many of them rivals. Each of the 40 accounts then had one key, the same at all doors |
| An import of 1,529 endings | 1,500 took about 12 s, and new key changes 3 to 6 s meanwhile. A chain takes a second for each key |
| Two liars, power cuts and 1,128 other requests | 296 endings won their races at the honest doors, in 4 s at the median and 9.5 s at worst. Two cuts hit all five honest operators |
| Three amendments in a row | Each replaced an operator while keys changed. The three newcomers and two founders then served every account |
| Disks, workers and bursts | Two full disks, and three short ones. A full batch. Calls through workers. certbot and dehydrated changed contacts and deactivated. 400 changes at once at one door took 6.5 s |

## Leads, since settled

| Lead | Now |
|---|---|
| A lying door can date a nonce far ahead, keep the signed contacts, and release them when that date comes | [A stated limit](../bugs/acme/a-door-holds-back-contacts.md) |
| A key that registers while a change to it is under way gets 201, perhaps with the other account's URL. If it then updates its contacts, they become that account's | [Fixed](../bugs/acme/a-registration-met-a-key-change.md) |
| A peer calls its import done 2 s after it has *stored* its last ending. If that slice is still unsigned then, a door can lack it | Fixed: the 2 s begin once it is signed. A door obeyed a former key in `TestTheImportIsNotDoneBeforeItsLastSliceIsSigned` |

Not tried on real processes: a spent share, an amendment during the import, a stock client's key change, and liars that forge endings. The first and the last have tests or the simulator.

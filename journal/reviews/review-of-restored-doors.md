# Review of restored doors, and of revocations that end no order

This covers [a restored door knows](../decisions/a-restored-door-knows.md) and [revocation ends no order](../decisions/revocation-ends-no-order.md). The reviewer wrote neither.

## Found and fixed

| What | Shown by |
|---|---|
| [A backup that was copied over newer files](../bugs/storage/a-backup-copied-over-newer-files-left-a-gap.md) revived deactivated authorizations, and their order was issued. A regression | Real processes, and a test |
| [Former operators ended a door's recovery](../bugs/acme/former-operators-ended-a-doors-recovery.md) | A test |
| A held poll gave five operators only 5 s to store a failure, and then got 503 in place of the reason. It now has the call's 20 s. A regression | `TestAFailureIsToldIfFiveStoreItsCommitWhileTheClientCanWait` |
| A list silently left out issued orders while the log could not give them. It now says that it is incomplete | `TestAListSaysThatItLacksAnOrderWhichTheLogCannotGiveYet` |
| No test showed that endorsers apply the rule against citing another door's orders | `TestOnlyAnOrdersOwnDoorMayCiteItInARevocation` |

An idle door is rightly not found out by a restore, and its old log then showed an `expired` authorization as `valid`. That was gone once every call had to wait for a current log, which came during the review.

## On real processes

Clients made orders that they left pending, made ready, failed, deactivated or finalized, and kept polling, finalizing and deactivating them. Each answer was compared with all that had ended before its call began.
The checks: no status goes back, a `valid` order is never denied, and only a restored door denies its own order or logs that it has forgotten. The runs with periods of seconds skip the two on denials, since orders expire in them.

| Run | Orders | Breaches |
|---|---|---|
| Kills, stops, all seven at once, three at once, a restart in a cut | 277 | 0, and no door forgot |
| Backups taken live, paused and stopped. Restores of all, of `acme/`, of `acme/orders/`, of all but `acme/`, and empty disks. Singly, two at once, the same one again, in a cut, with five up, and in a restart of all | 534 | 0 |
| The same with `instant = false` and a period of 12 s | 463 | 0 |
| Six restored in turn while the door was down, and then the door. Again with six empty disks | 6 | 0 |
| Full disks at one, two and three operators, with restarts while full. Before and after the fix of gaps | 168, 193 | 0, and no door forgot |
| The first start on the data of `dae14858`, with five and then seven. Then four restores of its backups | 187 | 0. Only the restored forgot |
| An eviction with a rotation of both keys, or of either. Restores from before it once it was in force, and in one run a restart and a restore in the handover | 599 | 0 |

- The lab ran power cuts of all seven and of pairs, with a worker each, a liar and one restore: 1,175 requests and no violation. Only the restored door forgot. None did in `ci/acme-power-cuts.toml`.
- Short entries were revoked by key and by index, with and without `instant`, and their door was restored. Three doors agreed at each step: `processing` with the reason, and then `valid` if the validator came back in time.
  Otherwise they said `invalid` at expiry, and 404 after the late signature.

| Median wait, on a shared machine | `dae14858` | Now |
|---|---|---|
| A challenge that passes | 54 ms | 53 ms |
| A challenge that fails | 53 ms | 64 ms |
| A deactivation | 231 ms | 25 ms |
| From a restart to a ready order's answer, with seven up | 0.35 s | 0.66 s |
| The same with five up | 1.33 s | 0.71 s |

A call about an account waits as long after a restart, so the fourth row is the wait for a current log, and not for the commit numbers.

## The replaced tests

Each test of a deactivation or a failure has a successor that demands 404 or 503 where it demanded the old status, and forbids any open status. The tests of reminders and votes went with their code. Two things are weaker:

- `TestKnownBugARestoredDoorTakesASecondReplacement` is gone, and that behaviour is not. A test now expects it, and the manual states it. Only the silence of the lists was fixed.
- Peers no longer refuse a deactivated order that its own door sends. A lying door could always have kept the deactivation from them. But an honest door's old disk now has one guard, as the first bug shows.

## Leads from reading, since settled

| Lead | Now |
|---|---|
| A door counts a peer's word that it has stored a number, even if the peer has since been rebuilt from four that lacked it | [Fixed](../bugs/acme/a-rebuilt-peers-word-still-counted.md) |
| A peer's late word about an earlier run's number counts toward this run's first | Fixed: a door waits for the number that it has signed, and not for any above its disk's. `TestWordOfAnEarlierRunsNumberConfirmsNothing` |
| Whoever has a door's present key can sign the highest number that parses. The door then stores one that does not | Fixed: it does not go above a number in the upper half of the range. It forgets its open orders at each start, until its key is replaced. `TestAThiefOfADoorsKeyCannotMakeItsDiskUnreadable` |
| mod_md is told `valid` for the lost authorizations of a finalized order, even if another client of its account has deactivated one | A stated departure, and harmless. The answer grants nothing: authorizations are never reused, and a door revokes only by those that it has kept |

## Not tried

Stock clients; liars that forge or withhold commit numbers on real processes, which only unit tests have; wrong clocks on real processes; a restore of a newcomer; and any load over 30 orders a second.

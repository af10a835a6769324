# Promise little, and let the rest wait

This replaces the estimates of [admission.md](../superseded/admission.md). An operator predicted its rate, promised up to half a period's work, and refused the rest.
It was wrong both ways, and a refusal was costly: a native client tried six more doors and came back each second, and a stock ACME client exited.

Now an operator holds a parcel while fewer names wait to start than it has just started, and the rest wait in a fair line at their front door.

All figures are from five cores of a shared machine, one run each unless it says otherwise, often with two consortia at once. "The release" is e9294e5.

## The release against the line

Good requests issued; and rejected after their receipts. The same requests, and the new Go client for both.

| Scenario, from `scenarios/ci` | The release | The line |
|---|---|---|
| `slow-sites` | 600; 0 | 902 and 840; 0 |
| `throttled-host` | 2,952; 0 | 2,989; 0 |
| `room-liars` | 2,722; 6,231 | 2,045 and 3,620; 0 |
| `idle-burst` | 996; 49 | 895; 0 |
| `flood-native` | 800; 0. New owners' p99 13.3 s, in 16 calls | 800; 0. 3.6 s, in 2 calls |
| `hard-day-native`, `traitor`, `quorum-lost` | all issued | all issued |
| `junk-overload-native` | 5,277 and 4,970; 0 | 4,099 to 4,460; 0 to 4 |

**The line loses the last row.** The release refused every new account there, so that sockets went only to those that had passed. The line gives new accounts a ninth
of the turns, and some of them are silent junk. Owners in that scenario give up after 2 s.

Seven operators with 15% of a core each, a period of 20 s, and owners who wait 30 s:

| Good requests offered in a batch | 3,000 | 4,500 | 10,000 | 30,000 | none | Calls, if put off |
|---|---|---|---|---|---|---|
| The release | 2,972 | 4,475 | 8,966 | 5,632 | 6,364 | 42.9 |
| The line | 2,950 | 4,489 | 8,334 | 6,254 | 5,870 | 2.7 |
| The line, a later build beside other runs | 2,934 | 4,432 | 6,215 | 5,025 | 4,432 | 2.4 |

Neither keeps 95% of its best rate. The likely cause for the line is that a door checks the proof of all that joins, though most never have a turn. That was not profiled.
Checking a proof only at its turn would avoid it, but would let forged requests stand among those that have passed.

`traitor` at 30,000 requests each 18 s, with all seven on the five cores: 511 of 210,000 good requests had no receipt within 60 s, and none was rejected. The first release,
under its own lab, refused 12,952. With three operators of the release among the seven, `junk-overload-native` issued 4,870, rejected none, and no message was dropped.
The release's client got all 800 receipts in each of four runs of `flood`. In one, a request was then rejected.

## What was tried

| Question | Tried | Kept |
|---|---|---|
| Turns for accounts that have passed, against 4 for new ones and 1 for those that fail | 8: 3,342 and 3,531 issued in `junk-overload-native`. 32: 4,111 | 32 |
| Following the fifth validator | Counting a request as waiting once five lack verdicts after a span, with a floor of 1,024: 4,653 rejected in `room-liars`. Fast operators ran ahead for a whole span. Also keeping it open from the moment that it passes, with a floor of 96: none | Both, as one entry |
| The floor at a period of 6 s | 1,024: 779 rejected in `idle-burst`. 32 names for each second of half a period: none. This changed together with the row above | By the period and the sockets |
| A glance before the whole time-out | With it, 39 rejected in `slow-sites` and 19 in `junk-overload-native`. Without, none | No glance |
| Scouts | Without, 630 issued in `slow-sites` against 902, 3 rejected in `flood-native` against none, and no loss in `junk-overload-native` | Scouts |
| The collector's pacer | Without, the same rate at 15% of a core, and a peak of 240 MiB against 359. It is there for a full batch, which was not run | The pacer |

## No sealed ticket

The plan was a sealed ticket that a client brings back. But a full line must drop from whoever is furthest over its weight, and an owner with a thousand tickets could
bring them one at a time, each as its most senior. So the door has to remember places anyway. A place is found by the hash of the request's bytes. That needs no
secret and no change to the call, and a released client keeps its seniority too. A restart forgets the line, which promises nothing.

## Heartbeats

The release reads `Capacity` and `Backlog`, and refuses a heartbeat with more bytes. Room is sent as a capacity of twice the room and no backlog, which the release takes
to mean about the same, and none as none. Room for challenges is appended only for peers whose boot number is even. The release's are always odd.

## Wrong guesses

- A door could offer up to its whole quota as a batch opened. With seven lines waiting, lanes filled with different parcels, and `overload` issued 1,673. With a seventh
  of what is left at a time, 3,842. The first guess was that receipts were lost to calls held past their callers' deadlines. That was real, but mending it changed nothing there.
- A bulk call returned a second after its first receipt, and so came back each second: 4.4 to 5.1 calls. With a quarter of its hold, 2.3 to 2.9.
- The line seemed to halve the rate of operators that are short of CPU. It was a new pacer in the validator, which started one check after each sleep. The same line on the earlier validator issued 8,424 against 4,221.

## A slow disk

After a sync of 250 ms the loop took 2 ms of what had come, from queues of 64. It now takes inputs for as long as its last effects took. In `slow-disk` the slow operator
signs 1.8 to 2.8 s after publication, also while the machine is overloaded. That is about eight syncs, one after another.

## Rejections that were not solved here

`junk-overload-native` now and then rejects a few good requests after their receipts: 4 in one of five runs. With four consortia on the five cores, seed 1 rejected none in
three runs, and seed 2 rejected 17, 0 and 10. Its time-out is half its period. One guess was that silent junk holds up those who check a parcel last. Giving them a longer head start,
and putting retries behind first attempts, gave 2, 4 and 9, so that is not the cause, or not all of it. Only the order of retries was kept.

Seed 2 shows it with no other consortium running: 17 rejected. All were requests of one batch, with yeses from the same four operators and no verdict from the other three, which
suggests one parcel. Letting an operator check a parcel that it did not hold in the usual order gave 20 and 16, so that is not the cause either.

[one-silent-request.md](../superseded/one-silent-request.md) has the cause.

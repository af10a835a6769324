# What slices cost in an overload

**Problem.** On four cores with the probe, `short-overload` issued 1,887, 2,361 and 2,118 at 529a1fa4, and 3,409 with the core before slices (0be99203, one run). `starved-burst` issued 424 against 937.

## Causes

- **Turns that nobody heard of.** The log had 2,725 to 3,106 entries. A client left a door half a second to answer before its deadline, and the door began its hold only after screening. So a busy door's word came too late.
- **CPU.** A run took 75 to 83 CPU-s in all, against 62. That fills four cores, the lab's name server starves, and operators stop giving room because their resolvers seem to fail.
- **A slow start.** At a period of 4 s the doors begin with 128 requests, and double that with each trip to the log. The first batch had about 500 entries, against 965.

| Of an operator's CPU, at 529a1fa4 | |
|---|---|
| Submissions | 15% |
| Statuses, mostly the probe's | 14% |
| Of those two, encoding JSON | 10% |
| Peers' messages; of that, seals' signatures | 14%; 5% |
| The core's loop | 11% |
| Checks | 9% |

The owners' process spent 21% on decoding JSON, and 6% on slices' signatures. An answer had 69 kB, nearly all of it one slice, and each marshaler around that made `encoding/json` scan it again.

**Wrong guess:** that the heads' signatures at a tick of 250 ms were the cost. They are not among an operator's 170 costliest functions.

## Changes, in 05a9cb0e

Times are the best of nine, on a busy machine.

| Change | Its own gain |
|---|---|
| No marshaler around a slice | Encoding an answer: 1,015 to 81 µs. Decoding: 2,763 to 621 µs |
| Only the first five signatures, if all are validators' | 69 to 49 kB, and 15 verifications for 21 |
| No slice beside a compact certificate in a bulk status | The whole slice, in a call about closed batches. Not timed |
| A client checks a slice once | 0.5 ms for each further call that brings it. An owner with one request gains nothing |
| The last 32 tiles of requests stay in memory, for statuses | 8.1% of an operator's CPU to 0.8%, though the second run issued a quarter as many |
| The hold includes screening, and a client leaves up to 3 s | Entries that no owner heard of: 607 to 958, and then 51. That one run also had the first four changes |
| No first turn in a request's last minute, or last period if that is shorter | Not measured. `TestNoFirstTurnJustBeforeARequestExpires` |

On five cores of a quiet machine `short-overload` now issues 3,905 and 3,858, with full batches, and 2,253 when its host was busy. It was not run there before the changes, so that is no measure of them.

## What still fails

- **With half of four cores' time taken by the host,** `short-overload` issued 585, and `starved-burst` none. So CI keeps the eased forms. In `starved-burst` the core's loop gets 4% of an operator's CPU, and callers 43%. Nothing puts finishing first there.
- **The strict judge was put back, and taken out again.** On those half-speed cores, requests expired after their turn in four scenarios of CI: 516 in `cpu-collapse`, 345 in `idle-burst`, 20 in `throttled-host` and 10 in `junk-overload-native`.
  So where a scenario allows refusals, those still count as refused. A door would have to know how long a trip to the log takes before any has ended.
- **A native certificate still costs far more than before slices.** In one run each, side by side on two busy cores with a period of 16 s, 0be99203 and 05a9cb0e issued 560 and 236 per CPU-second on `clean-http` (2,000 requests), and 190 and 180 on `clean-acme` (1,000).
  The runs in turn beside 7b43e8ed gave no figures for it, since they passed it a flag that it lacks.
- **Finalize takes 3.5 s at 100 a second, and 1.7 s at 7.** It is quicker with two operators dead. The cause was not looked for.

Not tried: fewer and larger parcels, which would save seals' signatures and syncs.

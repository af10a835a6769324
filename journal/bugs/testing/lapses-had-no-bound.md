# Any number of requests could expire after their turn

**Found by** a model-run audit of changed tests. With a liar, an outage or refusals, the judge printed `lapsed` and passed.

**Fix.** It is a bound, of 1% of the good requests unless a scenario says otherwise. In one run of each, only the three scenarios that starve their operators had any.
Six more are allowed 5 to 15%, since they are so small that one lapse would fail them, or had many lapses on a starved machine.

**Test.** `TestEachBoundIsEnforced`.

**Cost.** A starved machine can fail it.

## Two attempts at the lapses, and at `ci/idle-burst`

Both are open, and pull opposite ways: fewer turns mean fewer lapses, and fewer certificates from a burst. Each run had four cores of a busy machine.

| `Desk.hasEnough` | `ci/cpu-collapse`: lapsed | Issued | `ci/idle-burst`: issued, where 700 are due |
|---|---|---|---|
| At 8ae4f6ed | 52, 175 | 3,227, 3,706 | 856, 668 |
| The same, with [a last slice](../protocol/a-close-ended-sealed-orders.md) | 219, 257 | 3,458, 3,862 | 703, 705 |
| Counts on a quarter of the recent pace | 73, 0 | 3,356, 4,393 | 570 |
| Allows twice the crawl | 199 | 3,113 | 921, 753 |

Neither change was kept. The first does not end the lapses, and misses the other bound. The second's gain is within the noise.
A door cannot know at a turn that the CPU is about to go: `TestKnownBugARequestLapsesWhileItsFifthValidatorIsStarved`. The burst's figure is what one CPU-second of the host can do, so no test on a simulated clock shows it.

## A third attempt

A door's state, twice a second, shows two limits in `ci/idle-burst`. For the first eight seconds `hasEnough` holds it to about 30 requests beyond those just finished, and a request takes 5 to 8 s, most of it after its passes.
Later there is room, but few of the owners in line are calling. The CPU is spent throughout: 30% on HTTP calls, most of which get no turn, and 18% on checks.

[Counting the crawl over the time that a request has left](../../experiments/a-crawl-for-the-time-left.patch) issued 835, 872 and 833, against 578, 728 and 717. But `ci/room-liars` then had 526 lapses, over its bound, against 116 and 83.
It was not kept. What remains to try is to have a starved door run its core before it reads new calls.

**Bounds.** `cpu-collapse` had 26, 53 and 79 lapses of 9,000, two of those runs on cores that were shared, so its bound went from 10% to 5%.
`crash-all`, `long-pause` and `window-roll` had none in two such runs each, so their `lapsed_in_outage` is about halved. `room-liars` had 116, 192 and 452, and keeps its 5%. The default stays at 1%.

## A fourth attempt

The crawl over the time that a request has left is now a floor, and is not added to the recent pace. So it helps a door that has finished little, and adds nothing once liars have drawn it on.
In turn on three cores, `ci/idle-burst` issued 806 and 975 against 512 and 634. Later it issued 734 and 800 there, and 964 and 971 on five cores, beside a load average of 50 to 80. Before that day's cuts in cost, and beside 120, it issued 699.
It gates at 700 again. `ci/room-liars` had 383, 0, 218 and 0 lapses, and keeps its 5%. `ci/cpu-collapse` had 0 and 20, and its bound is now 3%.

## The floor was taken out again

That floor, [now a patch](../../experiments/a-floor-of-turns-in-a-burst.patch), made requests expire. Five runs at once, on six cores each, with it and then without:

| | Issued | Runs in which over 1% expired after their turn |
|---|---|---|
| With the floor | 569, 590, 1, 31, 421 | Three: 675, 690 and 214 requests |
| Without | 448, 455, 500, 478, 523 | None |

A tester's four runs with it had given 55 to 617. So the door took on more than it could finish before the requests' end, and lost them all together.
`ci/idle-burst` fails under 300 again, and `ci/cpu-collapse` allows 5% to lapse again, as both did at a81975a7. **The 700 is still missed.**

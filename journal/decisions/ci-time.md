# What gates, and where CI's time goes

**Problem.** `.ci/run` took 33 to 37 minutes on 32 cores. It failed by the speed of the machine, and forgave `idle-burst` by a regular expression.

## What left the gate

The lab now has a rule `run/slow`, and CI passes `--allow-slow`. Every scenario still runs in the gate, with its workload and seed. These bounds are reported with their numbers unchanged:

| Scenario | Bounds |
|---|---|
| `cpu-collapse`, `idle-burst`, `room-liars`, `slow-sites` | `issued`: 3,000, 700, 1,000, 250 |
| `junk-overload`, `junk-overload-native` | `issued`: 2,400, 2,500; `goodput` 0.9 |
| `overload` | `issued` 2,700; `batch_entries` 900 |
| `flood`, `flood-native` | `returning_p99` 10 s; in `flood`, `new_p99` 60 s |
| `hard-day-native` | `ack_from_due` 4 s |

No scenario's file changed. `overload` has `refused = 0.85`, which is close to its `issued = 2700`, and so keeps that rate in the gate. It was raised to 1 for that reason, and [a review](../reviews/review-of-the-readers-fixes.md) put it back: nothing else in that scenario's gate shows that operators refuse too much. A starved machine can still miss it.

A rate of zero, a wait that never ended and a bound with nothing to measure still fail. So do all the rules P1 to P5, the checker, `publish`, `fault_ack_p99`, `signature`, `usable`, `on_time`, `expired`, `calls`,
`memory_mib`, and the shares that may fail, be refused, be put off or be lost. We kept whatever might be read as a fault's deadline. The regular expression is gone.

The step `drills` no longer runs its packages' other tests, which `test` and `race` have run. No test, seed or planted bug was dropped for time.

## Where the time went

We had four cores of a busy machine, so we measured parts. No step was timed on 32 cores.

| Part | Measured | Change | Calculated for 32 cores |
|---|---|---|---|
| `planted` | 335 of 746 bugs: 1,700 CPU-s to build, 530 to run. An empty cache costs 130 | One bug on each core, not on each two. `GOGC=400` saves a fifth of a build | With `build`, `lint`, `sim` and `model` beside it, about 6 minutes |
| `build` | 130 CPU-s, and 570 with the race detector | Beside the other busy steps | |
| `model` | Not timed. It uses four cores | Likewise | |
| `test` | 650 CPU-s; under one core for each package that runs | Eleven packages at once, not four; none gets over eight cores | 1.5 to 2 |
| `race` | Half of the packages: 800 CPU-s, the longest 155 s | The same | 3 to 4 |
| `release` | Not timed | Most of its compiling is done by `build` | 1 |
| `drills` | Upgrades 453 s and the owner's 442 s, mostly one test after another | Four upgrades at once: 177 s to 71. Seven of the owner's at once: 205 s to 41. Six packages at once, not four | 5 to 6 |
| `scenarios` | 1.4 to 3.2 cores each, in a sample of seven | The two with long periods start first | 6 to 7 |

That makes 23 to 26 minutes, where the aim is 20. What is left is mostly real time that must pass.

| Not taken | Why |
|---|---|
| More scenarios at once | We took them to be idle. With two on four cores, beside a compiler, three of ten failed, and `overload` broke receipts |
| Three packages of drills on four cores | Three drills failed by their times |
| Busy steps on some cores, and real time on the others | The builds write gigabytes, and the scenarios wait for syncs on the same disk |
| One build with every planted bug behind a switch | It would save under two minutes, and would test another program |
| No DWARF, no collector, or one thread in the compiler | No gain beyond the noise |
| Planting only the bugs of changed files | A change elsewhere can blind a test |

Some planted bugs' tests keep real time, and run beside compilers as they always did. Compilers and simulations now give way to them by `nice`.

On the four cores `overload` issued 2,792 to 3,383 in four runs before this release's other changes, and 2,343 to 3,165 in five after. The cores were full, and we could not tell a loss from noise.

## Measured on 32 cores

At 119e2c9d, with drills of another checkout running for the first few minutes: `model` 89 s, `build` 166, `lint` 267, `planted` 760 and `sim` 827, side by side. Then `test` took 105 s, and `race` about ten minutes.
So the busy steps took over twice the calculated time, and the aim of 20 minutes is missed. `race` waited 503 s for the old core's simulator alone. That simulator is also about two thirds of `sim`, and goes with its core.

Running the old simulator's scripted tests side by side under the race detector had not ended after 330 s, and was dropped.

At c1278dde the machine's host took about 60% of its CPU time. `overload`, `revoke`, `throttled-host` and `worker-faults` then failed beside other scenarios, each with the load itself held up for 1.3 to 6.3 s, and each passed alone.
`TestRenewMany` and three power cuts of `TestUpgrade` failed too. The first passed twice alone. Two runs of the second were stopped for time. Its three cases then passed by themselves, in 21 s each. With all thirteen at once, as the drill has always run them, eleven failed, mostly with batches published 30 to 50 s late. So it has not passed whole since before 119e2c9d, and that the host was the cause is likely but not shown.
Drills therefore run four packages at once again, as at 7b43e8ed: six was never tried on a quiet machine.

On a quiet 32-core machine, in turn on five cores, `overload` issued 3,597 to 3,729 at 7b43e8ed, and 3,374 to 3,752 at c1278dde, in three runs each.

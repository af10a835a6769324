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
